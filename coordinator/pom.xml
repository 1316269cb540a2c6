<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.insitu</groupId>
    <artifactId>insitu</artifactId>
    <version>0.10.0</version>
  </parent>
  <artifactId>insitu-coordinator</artifactId>
  <description>The engine: what is known of each key, pulls and verdicts</description>

  <dependencies>
    <dependency>
      <groupId>dev.insitu</groupId>
      <artifactId>insitu-alertlog</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.insitu</groupId>
      <artifactId>insitu-casework</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.insitu</groupId>
      <artifactId>insitu-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <profiles>
    <!-- Tests use the alert log's TestLog, which a build of the program does not compile. -->
    <profile>
      <id>test-tools</id>
      <activation>
        <property>
          <name>!insitu.build</name>
        </property>
      </activation>
      <dependencies>
        <dependency>
          <groupId>dev.insitu</groupId>
          <artifactId>insitu-alertlog</artifactId>
          <version>${project.version}</version>
          <type>test-jar</type>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>

# Also give insitu_deployment, the folder that `insitu deploy` wrote, and insitu_archive, the release.

# Each node's INSITU_JAVA_OPTIONS, such as -Xmx1g. Set them where nodes share a machine.
insitu_member_java_options: ""
insitu_coordinator_java_options: ""

insitu_java_package: default-jre-headless

# For how long a node may be not ready, or the standby not warm, before the play stops.
insitu_patience_seconds: 600

# For tests on one machine: the owner of the files, and what stands before each path.
insitu_user: insitu
insitu_root: ""

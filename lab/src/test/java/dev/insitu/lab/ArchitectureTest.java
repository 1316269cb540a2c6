package dev.insitu.lab;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Judge;
import dev.insitu.rules.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  private static final JavaClasses ALL =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.insitu");
  private static final String[] CORES = {
    "dev.insitu.rules..",
    "dev.insitu.protocol..",
    "dev.insitu.site..",
    "dev.insitu.alertlog..",
    "dev.insitu.casework..",
    "dev.insitu.analysis..",
    "dev.insitu.coordinator.."
  };

  @Test
  void theCoresHaveNoSocketsFilesThreadsOrClocks() {
    noClasses()
        .that()
        .resideInAnyPackage(CORES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Random.class)
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .check(ALL);
  }

  /** Maven holds the directions between modules, and this those within them. */
  @ParameterizedTest
  @CsvSource({
    "site, store|index|lane, report|restate|pull|catchup|admission",
    "api, http, routes|console|health"
  })
  void noPackageDependsOnOneThatBuildsOnIt(String module, String lower, String upper) {
    noClasses()
        .that()
        .resideInAnyPackage(packages(module, lower))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages(module, upper))
        .check(ALL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alertlog", "casework", "analysis", "coordinator", "rules.probability"})
  void noPackageIsInACycle(String part) {
    slices()
        .matching("dev.insitu.(**)")
        .should()
        .beFreeOfCycles()
        .check(ALL.that(resideInAPackage("dev.insitu." + part + "..")));
  }

  /** In this order, each package of the engine uses only those before it. */
  @Test
  void theEngineIsLayered() {
    List<String> layers =
        List.of(
            "state",
            "liveness",
            "publish",
            "evaluation",
            "work",
            "sent",
            "pull",
            "lane",
            "verdict",
            "shard",
            "dispatch",
            "feed",
            "gateway",
            "recovery",
            "supervisor",
            "query",
            "copy",
            "intake");
    for (int end = 1; end < layers.size(); end++) {
      noPackageDependsOnOneThatBuildsOnIt(
          "coordinator", layers.get(end - 1), String.join("|", layers.subList(end, layers.size())));
    }
  }

  private static String[] packages(String module, String names) {
    return Arrays.stream(names.split("[|]"))
        .map(name -> "dev.insitu." + module + "." + name)
        .toArray(String[]::new);
  }

  /** They apply log entries as the level of their time demands, or code what is stored. */
  @Test
  void onlyTheReadersOfOldDataNameALevelBelowTheLastReleases() {
    String readers =
        String.join(
            "|",
            "FeatureLevel|Message|Plain|CommandCodec|AlertKinds|RuleKinds|SentKinds",
            "FilterChoice|LaneSpec|Selection|EntryCodec|SiteState|Notes|Archives?",
            "Rulebook|RuleTable|LaneChoice|RestoredVersions|CatalogMerge|RuleRebase|CatalogGuard",
            "AlertHandler|GapHandler|ListHandler|CaseHandler|CaseDraft|Format8Rows");
    String levels =
        Arrays.stream(FeatureLevel.values())
            .filter(level -> !level.allows(FeatureLevel.LOWEST))
            .map(FeatureLevel::name)
            .collect(Collectors.joining("|"));
    noClasses()
        .that()
        .haveNameNotMatching(".*[.](" + readers + ")([$].*)?")
        .should()
        .accessFieldWhere(
            JavaAccess.Predicates.targetOwner(equivalentTo(FeatureLevel.class))
                .and(JavaAccess.Predicates.target(nameMatching(levels))))
        .check(ALL);
  }

  /** Any other budget is at most {@link WorkBudget#MOST_UNCANCELLABLE}. */
  @Test
  void onlyBackgroundWorkMayEvaluateForLong() {
    noClasses()
        .that()
        .resideOutsideOfPackages("dev.insitu.lab..", "dev.insitu.reference..")
        .and()
        .doNotBelongToAnyOf(WorkBudget.class)
        .and()
        .haveNameNotMatching(".*[.](work[.]BackgroundWork|backtest[.]KeyJudge).*")
        .should()
        .callConstructor(WorkBudget.class, long.class, BooleanSupplier.class)
        .check(ALL);
  }

  @Test
  void onePackageKnowsTheRaftLibraryAndNoneReflectsIntoIt() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.insitu.replication.jraft")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("com.alipay..")
        .check(ALL);
    noClasses()
        .that()
        .resideInAPackage("dev.insitu.replication..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("java.lang.reflect..")
        .check(ALL);
  }

  @Test
  void theReferenceSharesNoEvaluationWithTheEngine() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.insitu.reference", "dev.insitu.lab.history..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "dev.insitu.rules.probability..",
            "dev.insitu.rules.filters..",
            "dev.insitu.rules.judge..",
            "dev.insitu.alertlog..",
            "dev.insitu.casework..",
            "dev.insitu.analysis..",
            "dev.insitu.coordinator..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Evaluator.class, Judge.class, Filter.class, Lane.class)
        .check(ALL);
  }

  @Test
  void noScheduledTaskOfANodeCanFailUnnoticed() {
    noClasses()
        .that()
        .resideOutsideOfPackages("dev.insitu.lab..", "dev.insitu.cli..")
        .and()
        .haveNameNotMatching(".*\\.(Timers|CoreThread)")
        .should()
        .callMethodWhere(target(nameMatching("scheduleWithFixedDelay|scheduleAtFixedRate")))
        .check(ALL);
  }
}

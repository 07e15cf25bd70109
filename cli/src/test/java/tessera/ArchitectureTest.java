package tessera;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Client;
import tessera.client.JobHandle;
import tessera.client.JobRequest;
import tessera.client.PublishedTable;
import tessera.client.ServiceClient;
import tessera.client.TableClient;
import tessera.client.TableSnapshot;

/** Imports point only downwards. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("test-classes"))
          .importPackages("tessera");

  private static final Set<String> CLOCKS_AND_RANDOMNESS =
      Set.of(
          "java.lang.System.nanoTime()",
          "java.lang.System.currentTimeMillis()",
          "java.lang.Math.random()",
          "java.time.Instant.now()",
          "java.util.Random.<init>()",
          "java.util.SplittableRandom.<init>()",
          "java.util.UUID.randomUUID()");

  @ParameterizedTest(name = "{0} imports only [{1}]")
  @CsvSource({
    "api, api",
    "jobs, api graph",
    "graph, api protocol core formats",
    "protocol, api",
    "core, api protocol",
    "formats, api protocol core",
    "net, api protocol",
    "server, api protocol core formats net",
    "client, api protocol net",
    "yarn, api protocol core formats net client",
    "simulation, api protocol core formats graph jobs testkit frontier",
    "testkit, api protocol core formats",
    "frontier, api protocol core formats net server client",
  })
  void importsPointDownwards(String layer, String below) {
    String[] allowed =
        Stream.concat(Stream.of(layer, "internal"), Arrays.stream(below.split(" ")))
            .map(name -> "tessera." + name + ".")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("tessera." + layer + "..")
        .should()
        .dependOnClassesThat(
            describe(
                "are above it",
                type ->
                    type.getName().startsWith("tessera.")
                        && Stream.of(allowed).noneMatch(type.getName()::startsWith)))
        .allowEmptyShould(true)
        .check(PRODUCT);
  }

  @Test
  void jobsUseOnlyTheGraphLibrarysApi() {
    String[] algorithms = {"tessera.graph.components", "tessera.graph.leiden"};
    noClasses()
        .that()
        .resideInAnyPackage("tessera.jobs..", "tessera.graph")
        .or()
        .resideInAnyPackage(algorithms)
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("tessera.graph.*..")
                .and(JavaClass.Predicates.resideOutsideOfPackages(algorithms)))
        .check(PRODUCT);
  }

  @Test
  void theFrontierJobUsesOnlyTheApi() {
    noClasses()
        .that()
        .resideInAnyPackage("tessera.frontier", "tessera.frontier.protocol")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "tessera.protocol..", "tessera.core..", "tessera.client..", "tessera.frontier.grpc..")
        .check(PRODUCT);
  }

  @Test
  void workersAndDriversDoNotUseTheCoordinatorsCode() {
    noClasses()
        .that()
        .resideInAnyPackage("tessera.core.worker..", "tessera.core.driver..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("tessera.core.coordinator..")
        .check(PRODUCT);
  }

  @Test
  void theClientShowsNoTypeOfTheEngine() {
    assertThat(
            Stream.of(
                    Client.class,
                    JobRequest.class,
                    JobHandle.class,
                    PublishedTable.class,
                    TableSnapshot.class,
                    TableClient.class,
                    ServiceClient.class)
                .flatMap(type -> Stream.of(type.getMethods()))
                .map(Method::toGenericString))
        .noneMatch(signature -> signature.matches(".*tessera\\.(protocol|net)\\..*"));
  }

  @Test
  void theApiNeedsNoLibrary() {
    classes()
        .that()
        .resideInAnyPackage("tessera.api..", "tessera.internal")
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage("tessera.api..", "tessera.internal", "java..", "org.jspecify..")
        .check(PRODUCT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"core", "graph", "cli"})
  void packagesHaveNoCycle(String module) {
    slices().matching("tessera." + module + ".(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void theCoreHasNoThreadsSocketsOrDisksOfItsOwn() {
    noClasses()
        .that()
        .resideInAnyPackage("tessera.protocol..", "tessera.core..", "tessera.graph..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.util\\.Timer|java\\.time\\.Clock|io\\.netty\\..*"
                + "|java\\.util\\.concurrent\\.(\\w*Executor\\w+|ForkJoin\\w+|ThreadLocalRandom)"
                + "|java\\.net\\.\\w*Socket\\w*|java\\.nio\\.channels\\.\\w*(Socket|File)Channel"
                + "|java\\.nio\\.file\\.Files|java\\.io\\.(File(In|Out)putStream|RandomAccessFile)")
        .check(PRODUCT);
  }

  /** That is how it refuses a job's calls from other threads. */
  @Test
  void theCoreDoesNothingWithAThreadButIdentifyIt() {
    noClasses()
        .that()
        .resideInAnyPackage("tessera.protocol..", "tessera.core..", "tessera.graph..")
        .should()
        .accessTargetWhere(
            describe(
                "it makes or controls a thread",
                (JavaAccess<?> access) ->
                    access.getTargetOwner().isAssignableTo(Thread.class)
                        && !Set.of("currentThread", "getName", "equals")
                            .contains(access.getName())))
        .check(PRODUCT);
  }

  @Test
  void coreHasNoClockOrRandomnessOfItsOwn() {
    noClasses()
        .that()
        .resideInAnyPackage("tessera.protocol..", "tessera.core..", "tessera.graph..")
        .should()
        .accessTargetWhere(
            describe(
                "it is a clock or unseeded",
                (JavaAccess<?> access) ->
                    CLOCKS_AND_RANDOMNESS.contains(access.getTarget().getFullName())))
        .check(PRODUCT);
  }

  /** JDK 25.0.3 at times compiles these wrongly for under 64 bytes. */
  @Test
  void nothingUsesBulkOperationsOfMemorySegments() {
    Set<String> bulk = Set.of("copy", "copyFrom", "fill", "mismatch", "toArray");
    noClasses()
        .should()
        .accessTargetWhere(
            describe(
                "it is a bulk operation of a memory segment",
                (JavaAccess<?> access) ->
                    access.getTargetOwner().getName().equals("java.lang.foreign.MemorySegment")
                        && bulk.contains(access.getName())))
        .check(PRODUCT);
  }

  @Test
  void nothingUsesJavaSerialisation() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.io\\.(Object(In|Out)put(Stream)?|Externalizable)")
        .check(PRODUCT);
  }
}

package dev.tidemark.cli;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.objects.Bytes;
import dev.tidemark.objects.KeyFunction;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.StoredField;
import dev.tidemark.objects.StoredType;
import dev.tidemark.objects.ValueConverter;
import dev.tidemark.objects.Words;
import dev.tidemark.objects.ZonedTimestamp;
import java.io.ObjectInput;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.tidemark");

  @ParameterizedTest
  @CsvSource({
    "base,        base",
    "protocol,    base",
    "transport,   base protocol",
    "tree,        base protocol",
    "client,      base protocol transport tree",
    "objects,     base protocol tree client",
    "storage,     base protocol tree",
    "replication, base protocol transport",
    "server,      base protocol transport tree storage replication",
    "agent,       base protocol transport client",
    "examples,    protocol client objects"
  })
  void modulesDependOnlyOnThoseBelowThem(String module, String allowedModules) {
    String[] allowedPackages =
        Stream.of((module + " " + allowedModules).split(" "))
            .map(name -> "dev.tidemark." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("dev.tidemark." + module + "..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.tidemark..").and(resideOutsideOfPackages(allowedPackages)))
        .allowEmptyShould(module.equals("agent"))
        .check(PRODUCT);
  }

  /** The builder is the one class of the client's API that names its implementation. */
  @Test
  void packagesFormNoCycle() {
    slices()
        .assignedFrom(new PackageSlices())
        .should()
        .beFreeOfCycles()
        .ignoreDependency(belongToAnyOf(TidemarkClientBuilder.class), alwaysTrue())
        .check(PRODUCT);
  }

  /**
   * One slice for each package, and one for the values that the API of objects shares with its
   * codecs.
   */
  private static final class PackageSlices implements SliceAssignment {
    private static final DescribedPredicate<JavaClass> OBJECT_VALUES =
        belongToAnyOf(
            Bytes.class,
            KeyFunction.class,
            Ref.class,
            SchemaException.class,
            StoredField.class,
            StoredType.class,
            ValueConverter.class,
            Words.class,
            ZonedTimestamp.class);

    @Override
    public SliceIdentifier getIdentifierOf(JavaClass type) {
      return SliceIdentifier.of(
          OBJECT_VALUES.test(type) ? "values of objects" : type.getPackageName());
    }

    @Override
    public String getDescription() {
      return "packages";
    }
  }

  @ParameterizedTest
  @CsvSource({"io.microraft, dev.tidemark.replication"})
  void enginesStayBehindTheirInterfaces(String library, String owner) {
    noClasses()
        .that()
        .resideOutsideOfPackage(owner + "..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library + "..")
        .check(PRODUCT);
  }

  @Test
  void protocolLogicHasNoSocketsOrFiles() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "dev.tidemark.server.commit..",
            "dev.tidemark.server.session",
            "dev.tidemark.server.state",
            "dev.tidemark.client.commit",
            "dev.tidemark.client.core",
            "dev.tidemark.client.read",
            "dev.tidemark.client.session")
        // It names its files, and reaches them through the injected Disk.
        .and()
        .resideOutsideOfPackage("dev.tidemark.server.commit.spool")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "java.net..", "java.nio.file..", "java.nio.channels..")
        .check(PRODUCT);
  }

  @Test
  void nothingUsesJavaSerialization() {
    noClasses().should().dependOnClassesThat().areAssignableTo(ObjectInput.class).check(PRODUCT);
  }
}

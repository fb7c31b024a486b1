package io.shardgate.acceptance;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Enforces the layers of each module. A package may use only the packages after the next {@code >}, so those separated by a
 * comma are independent. {@code root} is the module's own package. The test is in this module because no
 * other one depends on all modules.
 */
class PackageLayerTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            coordinator | root > admin > backup > pool > placement, health, balance > membership > recovery > move > state > relay, runtime, zookeeper > metadata
            core | file > disk > clock > runtime > message > admin > topology > row, migration > codec
            transport | http > root > security, metrics
            protocol | admission > command > root
            storage | root > move, scrub, recovery, backup > request > request.read, request.maintenance > request.write > request.transaction, request.stall, request.queue > request.call > replication > repair > state > shard > cache, log > runtime
            disk | root > transfer > store, log > file
            backup      | root > format, backend > store
            commands | root > migration > execution, idempotency, transaction > keyspace
            router | server > connection > root > transaction > dispatch > routing, memory, diagnosis
            cli | root > admin > local > session, process, transfer > text
            bench | command > scenario > options, report > load, verify, wide > history > driver, root
            simulator | root > fleet, recovery > fault, workload > check > cluster > disk, archive > runtime
            """)
    void packagesUseOnlyLowerLayers(String moduleName, String layers) {
        JavaClasses classes = importModule(moduleName);
        Map<String, Integer> layerIndexes = parseLayers(moduleName, layers);
        assertThat(classes.stream().map(JavaClass::getPackageName).distinct())
                .containsExactlyInAnyOrderElementsOf(layerIndexes.keySet());
        assertThat(listViolations(classes, layerIndexes)).isEmpty();
        slices().matching("io.shardgate.(**)").should().beFreeOfCycles().check(classes);
    }

    @Test
    void upwardAndSidewaysDependenciesAreViolations() {
        JavaClasses classes = importModule("coordinator");
        assertThat(listViolations(classes, parseLayers("coordinator", "state > admin")))
                .isNotEmpty();
        assertThat(listViolations(classes, parseLayers("coordinator", "state, admin")))
                .isNotEmpty();
    }

    private static JavaClasses importModule(String moduleName) {
        return new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("io.shardgate." + moduleName);
    }

    private static Map<String, Integer> parseLayers(String moduleName, String layers) {
        Map<String, Integer> layerIndexes = new HashMap<>();
        String[] layerTexts = layers.split(" > ", -1);
        for (int layerIndex = 0; layerIndex < layerTexts.length; layerIndex++) {
            for (String name : layerTexts[layerIndex].split(", ", -1)) {
                layerIndexes.put("io.shardgate." + moduleName + (name.equals("root") ? "" : "." + name), layerIndex);
            }
        }
        return layerIndexes;
    }

    private static List<String> listViolations(JavaClasses classes, Map<String, Integer> layerIndexes) {
        return classes.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(dependency -> {
                    String origin = dependency.getOriginClass().getPackageName();
                    String target = dependency.getTargetClass().getPackageName();
                    return !origin.equals(target)
                            && layerIndexes.getOrDefault(target, Integer.MAX_VALUE)
                                    <= layerIndexes.getOrDefault(origin, -1);
                })
                .map(Dependency::getDescription)
                .toList();
    }
}

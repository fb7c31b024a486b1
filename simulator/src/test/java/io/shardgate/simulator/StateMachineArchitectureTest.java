package io.shardgate.simulator;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import io.shardgate.coordinator.Coordinator;
import io.shardgate.router.Router;
import io.shardgate.storage.StorageNode;
import java.io.File;
import java.net.Socket;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keeps sockets, threads, files, system clocks and unseeded randomness out of the state machines. */
class StateMachineArchitectureTest {
    private static final Pattern FORBIDDEN_CLASSES = Pattern.compile(String.join(
            "|",
            "java\\.net\\..*",
            "java\\.nio\\.(file|channels)\\..*",
            "java\\.io\\.(File|RandomAccessFile).*",
            "java\\.lang\\.(Thread|Process|Runtime\\b).*",
            "java\\.util\\.(Timer|Random|SplittableRandom|Date|IdentityHashMap|WeakHashMap)",
            "java\\.util\\.concurrent\\.(?!(Callable|TimeUnit|ConcurrentHashMap.*|ConcurrentSkipListSet)$).*",
            "java\\.security\\.SecureRandom",
            "java\\.time\\.(Clock|InstantSource)",
            "io\\.netty\\.(channel|bootstrap|handler)\\..*",
            "io\\.shardgate\\.(core\\.file|router\\.server|coordinator\\.zookeeper|transport|disk)\\..*",
            "org\\.(rocksdb|apache\\.zookeeper|apache\\.curator)\\..*"));
    private static final Pattern FORBIDDEN_METHODS = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv)\\(.*",
            "java\\.lang\\.(Strict)?Math\\.random\\(.*",
            "java\\.time\\.\\w+\\.now\\(.*",
            "java\\.util\\.UUID\\.randomUUID\\(.*",
            "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
            "java\\.util\\.random\\.RandomGenerator(Factory)?\\.(of|getDefault)\\(.*",
            ".*\\.(parallel|parallelStream|wait)\\(.*"));
    private static final ArchRule RULE = noClasses()
            .should()
            .dependOnClassesThat(describe(
                    "do I/O, start threads or are not deterministic",
                    (JavaClass type) ->
                            FORBIDDEN_CLASSES.matcher(type.getName()).matches()))
            .orShould()
            .accessTargetWhere(describe(
                    "the target reads a system clock or is not deterministic",
                    (JavaAccess<?> access) -> FORBIDDEN_METHODS
                            .matcher(access.getTarget().getFullName())
                            .matches()));

    @Test
    void stateMachinesUseOnlyTheirEnvironment() {
        JavaClasses classes = new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .withImportOption(location ->
                        !location.contains("/router/server/") && !location.contains("/coordinator/zookeeper/"))
                .withImportOption(location -> !location.contains("/core/file/"))
                .importPackages(
                        "io.shardgate.protocol",
                        "io.shardgate.core",
                        "io.shardgate.commands",
                        "io.shardgate.storage",
                        "io.shardgate.router",
                        "io.shardgate.coordinator");
        assertThat(new Class<?>[] {StorageNode.class, Router.class, Coordinator.class})
                .allMatch(classes::contain);
        RULE.check(classes);
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                UsesSocket.class,
                UsesThread.class,
                UsesFile.class,
                UsesNanoTime.class,
                UsesWallClock.class,
                UsesRandom.class,
                UsesRandomUuid.class
            })
    void ruleRejectsForbiddenUse(Class<?> type) {
        assertThat(RULE.evaluate(new ClassFileImporter().importClasses(type)).hasViolation())
                .isTrue();
    }

    static class UsesSocket {
        final Object value = new Socket();
    }

    static class UsesThread {
        final Object value = Thread.currentThread();
    }

    static class UsesFile {
        final Object value = new File("name");
    }

    static class UsesNanoTime {
        final long value = System.nanoTime();
    }

    static class UsesWallClock {
        final Object value = Instant.now();
    }

    static class UsesRandom {
        final long value = ThreadLocalRandom.current().nextLong();
    }

    static class UsesRandomUuid {
        final Object value = UUID.randomUUID();
    }
}

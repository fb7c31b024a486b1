package io.shardgate.cli;

import io.shardgate.cli.local.ClusterLayout;
import io.shardgate.cli.process.JvmOptions;
import io.shardgate.cli.process.Logging;
import io.shardgate.server.ServerProcess;
import io.shardgate.transport.AdminClient;
import io.shardgate.transport.metrics.MetricRegistry;
import io.shardgate.transport.metrics.PrometheusExporter;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.invoke.LambdaConversionException;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.slf4j.event.Level;
import tools.jackson.databind.json.JsonMapper;

/**
 * Loads the classes that commands and servers use. The build runs it with {@code -XX:ArchiveClassesAtExit}, so that no
 * process has to decompress, parse, verify or generate a class at startup or in the middle of its first move.
 */
public final class ClassArchiveTrainer {
    private static final String ARCHIVED_JARS =
            "{shardgate,rocksdbjni,zookeeper,curator-c,netty-buffer,netty-common,netty-transport,netty-codec-base}*.jar";

    private ClassArchiveTrainer() {}

    public static void main(String[] arguments) throws IOException {
        new ShardgateCommand().executeCommandLine("--help");
        JsonMapper mapper = JsonMapper.shared();
        mapper.readValue(mapper.valueToTree(new ClusterLayout(1, 1, 1, 1)).toPrettyString(), ClusterLayout.class);
        Logging.configureServerLog(null, Level.ERROR);
        ServerProcess.warmUpCodecs();
        new AdminClient(SecuritySettings.NONE).close();
        try (PrometheusExporter exporter = new PrometheusExporter(new MetricRegistry())) {
            exporter.scrapeMetrics(Runnable::run).join();
        }
        try (DirectoryStream<Path> jars =
                Files.newDirectoryStream(JvmOptions.getApplicationJar().resolveSibling(""), ARCHIVED_JARS)) {
            for (Path jar : jars) {
                try (ZipFile archive = new ZipFile(jar.toFile())) {
                    archive.stream()
                            .map(ZipEntry::getName)
                            .filter(name -> name.endsWith(".class"))
                            .forEach(ClassArchiveTrainer::loadClass);
                }
            }
        }
        System.exit(0);
    }

    private static void loadClass(String entryName) {
        String className = entryName.substring(0, entryName.lastIndexOf('.')).replace('/', '.');
        try {
            Class<?> type = Class.forName(className, false, ClassArchiveTrainer.class.getClassLoader());
            if (className.startsWith("io.shardgate.")) {
                linkCallSites(type, entryName);
            }
        } catch (ClassNotFoundException | LinkageError _) {
            // The class needs an optional dependency, so no process loads it.
        }
    }

    /** Lists a constant pool entry once for each instruction that uses it, because each gets a class of its own. */
    private static List<InvokeDynamicEntry> listCallSites(byte[] classBytes) {
        return ClassFile.of().parse(classBytes).methods().stream()
                .flatMap(method -> method.code().stream())
                .flatMap(CodeModel::elementStream)
                .filter(InvokeDynamicInstruction.class::isInstance)
                .map(element -> ((InvokeDynamicInstruction) element).invokedynamic())
                .toList();
    }

    /** Generates the class of each lambda, which takes 2 ms on first use unless the archive has it. */
    private static void linkCallSites(Class<?> type, String entryName) {
        try (InputStream input = type.getResourceAsStream("/" + entryName)) {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
            for (InvokeDynamicEntry callSite : listCallSites(input.readAllBytes())) {
                if (callSite.bootstrap().bootstrapMethod().reference().name().equalsString("metafactory")) {
                    ConstantDesc[] arguments = callSite.asSymbol().bootstrapArgs();
                    LambdaMetafactory.metafactory(
                            lookup,
                            callSite.name().stringValue(),
                            callSite.typeSymbol().resolveConstantDesc(lookup),
                            (MethodType) arguments[0].resolveConstantDesc(lookup),
                            (MethodHandle) arguments[1].resolveConstantDesc(lookup),
                            (MethodType) arguments[2].resolveConstantDesc(lookup));
                }
            }
        } catch (IOException | ReflectiveOperationException | LambdaConversionException e) {
            throw new IllegalStateException("cannot link the lambdas of class=" + type.getName(), e);
        }
    }
}

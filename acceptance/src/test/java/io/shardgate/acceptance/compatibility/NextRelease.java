package io.shardgate.acceptance.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.acceptance.fixture.RunningCommand;
import io.shardgate.core.codec.FormatLevels;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Builds a release that supports the next format level, by compiling edited copies of a few source files. At every level it adds an
 * optional field to the group state and to heartbeats. At the next level it also stores another field, and logs a new kind of entry.
 */
final class NextRelease {
    static final int NEXT_LEVEL = FormatLevels.MAX_SUPPORTED + 1;
    static final String OPTIONAL_TEXT = "optional text of the next release";
    static final String NEXT_LEVEL_TEXT = "text of the next format level";

    private record Edit(String fileName, String pattern, String replacement) {}

    private static final List<Edit> EDITS = List.of(
            new Edit("FormatLevels.java", "MAX_SUPPORTED = \\d+", "MAX_SUPPORTED = NEXT_LEVEL"),
            new Edit("ControlMessage.java", "record Heartbeat\\(", "$0@Tag(900) String optionalText,"),
            new Edit("StatusReporter.java", "new Heartbeat\\(", "$0\"%s\",".formatted(OPTIONAL_TEXT)),
            new Edit(
                    "GroupSnapshot.java",
                    "record GroupSnapshot\\(",
                    "$0@Tag(900) String optionalText, @Tag(value = 901, level = NEXT_LEVEL) String nextLevelText,"),
            new Edit("MemberData.java", "new GroupSnapshot\\(", "$0\"\", \"\","),
            new Edit(
                    "GroupState.java",
                    "new GroupSnapshot\\(",
                    "$0\"%s\", formatLevel == NEXT_LEVEL ? \"%s\" : \"\",".formatted(OPTIONAL_TEXT, NEXT_LEVEL_TEXT)),
            new Edit(
                    "ControlEntry.java",
                    "interface ControlEntry \\{",
                    "$0@Tag(value = 900, level = NEXT_LEVEL) record NextLevelEntry(@Tag(1) String text) implements ControlEntry {}"),
            new Edit("GroupState.java", "case FormatLevelRaise ", "case ControlEntry.NextLevelEntry _ -> {} $0"),
            new Edit("RunningNode.java", "void tickRole\\(\\) \\{", """
                    $0
                    if (roles.findServingPrimary() != null && data.state().getFormatLevel() == NEXT_LEVEL) {
                        roles.findServingPrimary().appendControlEntry(
                                new io.shardgate.storage.log.ControlEntry.NextLevelEntry("%s"));
                    }
                    """.formatted(NEXT_LEVEL_TEXT)));

    private NextRelease() {}

    /** Creates an unpacked release from the jars in {@code libraryDirectory}, and returns its launcher. */
    static Path buildRelease(Path libraryDirectory, Path outputDirectory) throws IOException {
        return buildRelease(libraryDirectory, outputDirectory, EDITS);
    }

    /** Like {@link #buildRelease(Path, Path)}, but this build only reports the lowest running level as its highest. */
    static Path buildLowestLevelRelease(Path libraryDirectory, Path outputDirectory) throws IOException {
        return buildRelease(
                libraryDirectory,
                outputDirectory,
                List.of(new Edit("Environment.java", "MAX_SUPPORTED", "MIN_RUNNING")));
    }

    private static Path buildRelease(Path libraryDirectory, Path outputDirectory, List<Edit> edits) throws IOException {
        RunningCommand.runProgram("cp", "-a", RunningCommand.LAUNCHER.getParent(), outputDirectory)
                .assertSuccess();
        // The launcher takes a directory with this script for a checkout.
        Files.delete(outputDirectory.resolve("bin/lib/build.sh"));
        Path newLibraryDirectory = Files.createDirectory(outputDirectory.resolve("lib"));
        for (Path jar : listFiles(libraryDirectory, ".*\\.jar")) {
            Files.copy(jar, newLibraryDirectory.resolve(jar.getFileName()));
        }
        Path applicationJar = newLibraryDirectory.resolve("shardgate.jar");
        Path classDirectory = outputDirectory.resolve("classes");
        compileSources(
                writeSources(Files.createDirectory(outputDirectory.resolve("sources")), edits),
                applicationJar,
                classDirectory);
        // The application's jar precedes the modules' jars in the class path, so its classes replace theirs.
        try (FileSystem archive = FileSystems.newFileSystem(applicationJar)) {
            for (Path classFile : listFiles(classDirectory, ".*\\.class")) {
                Path entry =
                        archive.getPath(classDirectory.relativize(classFile).toString());
                Files.createDirectories(entry.getParent());
                Files.write(entry, Files.readAllBytes(classFile));
            }
        }
        return outputDirectory.resolve("bin/shardgate");
    }

    /** Includes the unedited files into which the compiler has inlined the highest level. */
    private static List<Path> writeSources(Path sourceDirectory, List<Edit> edits) throws IOException {
        List<Edit> unusedEdits = new ArrayList<>(edits);
        List<Path> sources = new ArrayList<>();
        for (String module : List.of("core", "storage", "transport", "router", "coordinator", "server")) {
            for (Path file : listFiles(RunningCommand.CHECKOUT_DIRECTORY.resolve(module + "/src/main"), ".*\\.java")) {
                String original = Files.readString(file);
                String edited = original;
                for (Edit edit : edits) {
                    if (file.endsWith(edit.fileName())
                            && Pattern.compile(edit.pattern()).matcher(edited).find()) {
                        edited = edited.replaceAll(
                                edit.pattern(), edit.replacement().replace("NEXT_LEVEL", String.valueOf(NEXT_LEVEL)));
                        unusedEdits.remove(edit);
                    }
                }
                if (!edited.equals(original) || original.contains("MAX_SUPPORTED")) {
                    sources.add(Files.writeString(sourceDirectory.resolve(file.getFileName()), edited));
                }
            }
        }
        assertThat(unusedEdits).as("edits that match no source text").isEmpty();
        return sources;
    }

    private static List<Path> listFiles(Path directory, String pattern) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.toString().matches(pattern)).toList();
        }
    }

    private static void compileSources(List<Path> sources, Path classPath, Path classDirectory) {
        String[] arguments = Stream.concat(Stream.of("-cp", classPath, "-d", classDirectory), sources.stream())
                .map(String::valueOf)
                .toArray(String[]::new);
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments);
        assertThat(exitCode).as("%s", errors.toString(UTF_8)).isZero();
    }
}

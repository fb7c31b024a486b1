package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.commands.keyspace.KeyChange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileSourceTest {
    private static final List<String> LINES = List.of(
            "{\"key\":\"é?\",\"type\":\"string\",\"value\":\"" + "😀".repeat(40_000) + "\",\"deadlineMillis\":5}",
            "{\"key\":{\"base64\":\"/wA=\"},\"type\":\"hash\",\"whole\":true,\"fields\":[[\"a\",\"\\r\\n\"],[\"\",\"\"]]}",
            "{\"key\":\"h\",\"type\":\"hash\",\"whole\":false,\"fields\":[[{\"base64\":\"/g==\"},null]]}",
            "{\"key\":\"\",\"type\":\"none\"}");

    @TempDir
    private Path directory;

    private final List<String> problems = new ArrayList<>();

    /** Loses the changes that it has not flushed when it fails. */
    private static final class RecordingSink implements KeySink {
        final List<String> durableLines = new ArrayList<>();
        final List<String> pendingLines = new ArrayList<>();
        int remainingCallCount = Integer.MAX_VALUE;

        @Override
        public void acceptChange(KeyChange change, long lineNumber) throws IOException {
            countCall();
            pendingLines.add(KeyJson.formatChange(change).toString());
        }

        @Override
        public long flushChanges() throws IOException {
            countCall();
            durableLines.addAll(pendingLines);
            pendingLines.clear();
            return 0;
        }

        private void countCall() throws IOException {
            if (remainingCallCount-- == 0) {
                pendingLines.clear();
                throw new IOException("injected failure");
            }
        }
    }

    @Test
    void encodingAndLineEndsDoNotChangeTheKeys() throws IOException {
        for (byte[] content : listVariants(LINES)) {
            assertThat(readLines(content)).isEqualTo(LINES);
        }
        assertThat(readLines(("\n \t\n" + String.join("\r\n\r\n\uFEFF", LINES) + "\n\uFEFF").getBytes(UTF_8)))
                .isEqualTo(LINES);
        assertThat(readLines(new byte[0])).isEmpty();
        assertThat(problems).isEmpty();
    }

    @Test
    void runResumesAfterAFailureAtAnyCall() throws IOException {
        List<String> lines = new ArrayList<>(LINES);
        lines.add(2, "{");
        for (byte[] content : listVariants(lines)) {
            for (int callCount = 0; callCount < 2 * LINES.size() + 2; callCount++) {
                Files.write(directory.resolve("input"), content);
                RecordingSink sink = new RecordingSink();
                sink.remainingCallCount = callCount;
                problems.clear();
                assertThatThrownBy(() -> runTransfer(sink)).hasMessage("injected failure");

                assertThat(runTransfer(sink).problemCount()).isOne();
                assertThat(sink.durableLines).isEqualTo(LINES);
                assertThat(problems).isNotEmpty().allMatch(problem -> problem.startsWith("line 3: "));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"key":"a","value":"b"                          | invalid JSON
            {"key":"a","value":"ÿ"}                         | invalid JSON
            {"key":"a","key":"b","value":"b"}               | Duplicate
            {"key":"a","value":"b"}{"key":"b","value":"b"}  | second value
            ["a","b"]                                       | expected a JSON object
            {"value":"b"}                                   | "key" is missing
            {"key":"a","value":null}                        | "value" is missing
            {"key":"a","value":{"gold":1}}                  | must be a string
            {"key":"a","value":{"base64":"!"}}              | base64
            {"key":"a","value":"\\ud800"}                   | surrogate
            {"key":"a","value":"b","ttl":5}                 | unknown property "ttl"
            {"key":"a","value":"b","deadlineMillis":0}      | positive integer
            {"key":"a","value":"b","fields":{}}             | needs type=string
            {"key":"a","fields":[["a"]]}                    | a field's value
            {"key":"a","fields":["a","b"]}                  | pairs
            {"key":"a","type":"list"}                       | type=list cannot be stored
            """)
    void invalidLineIsNamedAndAffectsNoOther(String line, String expectedReason) throws IOException {
        String validLine = LINES.getLast();

        assertThat(readLines((validLine + "\r\n\r\n" + line + "\r\n" + validLine).getBytes(ISO_8859_1)))
                .containsExactly(validLine, validLine);
        assertThat(problems).singleElement().asString().startsWith("line 3: ").contains(expectedReason);
    }

    @Test
    void numbersKeepTheirText() throws IOException {
        assertThat(readLines("{\"fields\":{\"a\":1.10,\"b\":12345678901234567890123},\"key\":7}".getBytes(UTF_8)))
                .singleElement()
                .asString()
                .contains("\"key\":\"7\"", "[[\"a\",\"1.10\"],[\"b\",\"12345678901234567890123\"]]");
    }

    @Test
    void truncatedArchiveAndRdbFileAreErrors() throws IOException {
        byte[] archive = compressBytes(String.join("\n", LINES).getBytes(UTF_8));

        assertThatThrownBy(() -> readLines(Arrays.copyOf(archive, archive.length - 20)))
                .hasMessageContaining("from line ");
        assertThatThrownBy(() -> readLines("VALKEY080".getBytes(UTF_8))).hasMessageContaining("RDB file");
    }

    @Test
    void adviceForAnRdbFileNamesTheServerThatWroteIt() {
        assertThatThrownBy(() -> readLines("REDIS0012".getBytes(UTF_8))).hasMessageContaining("version that wrote it");
    }

    @Test
    void archiveMustEndWithAnIntactMember() throws IOException {
        String line = LINES.getLast();
        byte[] member = compressBytes((line + "\n").getBytes(UTF_8));
        byte[] archive = joinBytes(member, addHeaderFields(member));
        assertThat(readLines(joinBytes(archive, compressBytes(new byte[0]), member)))
                .containsExactly(line, line, line);

        List<byte[]> invalidArchives = new ArrayList<>(
                List.of(joinBytes(member, line.getBytes(UTF_8)), joinBytes(member, new byte[512], member)));
        for (int length = member.length + 1; length < archive.length; length++) {
            invalidArchives.add(Arrays.copyOf(archive, length));
        }
        // These are in the magic number, the checksum and the size.
        for (int index : List.of(member.length, archive.length - 8, archive.length - 1)) {
            byte[] altered = archive.clone();
            altered[index] ^= 1;
            invalidArchives.add(altered);
        }
        for (byte[] content : invalidArchives) {
            Files.deleteIfExists(directory.resolve("progress"));
            assertThatThrownBy(() -> readLines(content)).hasMessageContaining("gzip member");
        }
    }

    /** Adds an extra field, a name and a comment. */
    private static byte[] addHeaderFields(byte[] member) {
        byte[] header = Arrays.copyOf(member, 10);
        header[3] = 4 | 8 | 16;
        return joinBytes(
                header,
                "\2\0\0\0name\0comment\0".getBytes(UTF_8),
                Arrays.copyOfRange(member, header.length, member.length));
    }

    private static byte[] joinBytes(byte[]... parts) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(bytes::writeBytes);
        return bytes.toByteArray();
    }

    private static List<byte[]> listVariants(List<String> lines) throws IOException {
        String windowsText = "\uFEFF" + String.join("\r\n", lines);
        return List.of(
                (String.join("\n", lines) + "\n").getBytes(UTF_8),
                String.join("\r", lines).getBytes(UTF_8),
                windowsText.getBytes(UTF_8),
                windowsText.getBytes(UTF_16LE),
                windowsText.getBytes(UTF_16BE),
                compressBytes(windowsText.getBytes(UTF_8)));
    }

    private static byte[] compressBytes(byte[] content) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(content);
        }
        return bytes.toByteArray();
    }

    private List<String> readLines(byte[] content) throws IOException {
        Files.write(directory.resolve("input"), content);
        RecordingSink sink = new RecordingSink();
        runTransfer(sink);
        return sink.durableLines;
    }

    private TransferReport.Counts runTransfer(KeySink sink) throws IOException {
        TransferReport report = new TransferReport(problems::add);
        ProgressFile progressFile = new ProgressFile(directory.resolve("progress"), Duration.ZERO, () -> "");
        try (FileSource source = new FileSource(directory.resolve("input").toString(), report)) {
            new TransferRun(source, sink, report, progressFile).transferKeys(progressFile.readProgress());
        }
        progressFile.deleteFile();
        return report.getCounts();
    }
}

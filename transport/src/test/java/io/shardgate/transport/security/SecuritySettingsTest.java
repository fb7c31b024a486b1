package io.shardgate.transport.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.transport.TestCertificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecuritySettingsTest {
    @TempDir
    Path directory;

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("secret"), content);
    }

    @ParameterizedTest
    @ValueSource(strings = {" pä ss ", " pä ss \n", " pä ss \r\n", "\uFEFF pä ss \r\n\r\n"})
    void removesByteOrderMarkAndSurroundingWhiteSpace(String content) throws IOException {
        assertThat(Secret.readFile(writeFile(content)).getText()).isEqualTo("pä ss");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n", " \r\n", "\uFEFF"})
    void refusesEmptyFile(String content) throws IOException {
        Path file = writeFile(content);
        assertThatThrownBy(() -> Secret.readFile(file)).hasMessageContainingAll(file.toString(), "empty");
    }

    @Test
    void refusesAVariableThatTheLocaleCouldNotDecode() {
        assertThatThrownBy(() -> Secret.loadSecret(null, Map.of("PASSWORD", "p\ufffd\ufffdev"), "PASSWORD"))
                .hasMessageContainingAll("PASSWORD", "locale");
    }

    @Test
    void refusesMissingOversizedAndBinaryFiles() throws IOException {
        assertThatThrownBy(() -> Secret.readFile(directory.resolve("absent"))).hasMessageContaining("absent");
        assertThatThrownBy(() -> Secret.readFile(writeFile("x".repeat(4097)))).hasMessageContaining("4096");
        Path binaryFile = Files.write(directory.resolve("binary"), new byte[] {(byte) 0xFF, (byte) 0xFE, 'a', 0});
        assertThatThrownBy(() -> Secret.readFile(binaryFile)).hasMessageContaining("UTF-8");
    }

    @Test
    void prefersFileToEnvironmentAndRedactsSecrets() throws IOException {
        SecuritySettings settings = SecuritySettings.loadSettings(
                null,
                writeFile("value-1"),
                null,
                null,
                Map.of(
                        SecuritySettings.ADMIN_SECRET_VARIABLE,
                        "value-2",
                        SecuritySettings.CLUSTER_SECRET_VARIABLE,
                        "value-3"));
        assertThat(settings.clientPassword()).isNull();
        assertThat(settings.adminSecret().getText()).isEqualTo("value-1");
        assertThat(settings.clusterSecret().getText()).isEqualTo("value-3");
        assertThat(settings.toString()).doesNotContain("value-");
    }

    @Test
    void refusesEmptyVariableAndSharedSecret() throws IOException {
        assertThatThrownBy(() -> SecuritySettings.loadSettings(
                        null, null, null, null, Map.of(SecuritySettings.CLUSTER_SECRET_VARIABLE, "")))
                .hasMessageContaining(SecuritySettings.CLUSTER_SECRET_VARIABLE);
        Path file = writeFile("shared");
        assertThatThrownBy(() -> SecuritySettings.loadSettings(file, null, file, null, Map.of()))
                .hasMessageContaining("must differ");
    }

    @Test
    void ignoresWhiteSpaceAndCommentsInPemFile() throws Exception {
        TlsSettings tls = TestCertificates.createSettings(directory, "127.0.0.1");
        String joinedText = Files.readString(tls.keyFile()) + Files.readString(tls.certificateFile());
        Path file = writeFile("\uFEFFsubject=é\n" + joinedText.replaceAll("\\R", " \t\r\n  "));

        assertThat(new TlsContext(new TlsSettings(file, file, file))
                        .getServerContext()
                        .isServer())
                .isTrue();
        assertThat(PemFiles.readNormalizedText(file, PemFiles.CERTIFICATE_LABEL))
                .isEqualTo(Files.readString(tls.certificateFile()));
    }

    @Test
    void explainsWrongKey() throws Exception {
        Path certificateFile =
                TestCertificates.createSettings(directory, "127.0.0.1").certificateFile();
        Path otherKeyFile =
                TestCertificates.createSettings(directory, "127.0.0.1").keyFile();
        assertThatThrownBy(() -> new TlsContext(new TlsSettings(certificateFile, otherKeyFile, null)))
                .hasMessageContainingAll(otherKeyFile.toString(), "is not the EC key", "CN=node");
        Path legacyKeyFile = writeFile(Files.readString(otherKeyFile).replace("PRIVATE KEY", "EC PRIVATE KEY"));
        assertThatThrownBy(() -> new TlsContext(new TlsSettings(certificateFile, legacyKeyFile, null)))
                .hasMessageContaining("openssl pkcs8");
    }

    @Test
    void namesUnusableTlsFile() throws IOException {
        Path file = writeFile("not PEM");
        assertThatThrownBy(() -> new TlsSettings(file, null, null)).hasMessageContaining("keyFile=null");
        assertThatThrownBy(() -> new TlsContext(new TlsSettings(file, file, null)))
                .hasMessageContaining(file.toString());
    }
}

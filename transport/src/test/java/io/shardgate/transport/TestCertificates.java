package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.transport.security.TlsSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Creates self-signed PEM certificates with the JDK's keytool. */
public final class TestCertificates {
    private static final String PASSWORD = "test-password";

    private TestCertificates() {}

    /** Returns settings that present and trust a new certificate for the IP address {@code host}. */
    public static TlsSettings createSettings(Path parentDirectory, String host) throws Exception {
        return createSettings(parentDirectory, host, "EC");
    }

    /** Further options of keytool may follow the name in {@code keyAlgorithm}. */
    public static TlsSettings createSettings(Path parentDirectory, String host, String keyAlgorithm) throws Exception {
        Path directory = Files.createTempDirectory(parentDirectory, "tls");
        Path storeFile = directory.resolve("store.p12");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.addAll(List.of("-genkeypair", "-alias", "node", "-dname", "CN=node", "-keyalg"));
        command.addAll(List.of(keyAlgorithm.split(" ", -1)));
        command.addAll(List.of("-ext", "san=ip:" + host, "-storepass", PASSWORD, "-keystore", storeFile.toString()));
        Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = keytool.inputReader().readAllAsString();
        assertThat(keytool.waitFor()).as(output).isZero();
        KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
        Path certificateFile = writePem(
                directory.resolve("node.crt"),
                "CERTIFICATE",
                store.getCertificate("node").getEncoded());
        Path keyFile = writePem(
                directory.resolve("node.key"),
                "PRIVATE KEY",
                store.getKey("node", PASSWORD.toCharArray()).getEncoded());
        return new TlsSettings(certificateFile, keyFile, certificateFile);
    }

    private static Path writePem(Path file, String label, byte[] content) throws IOException {
        String encoded = Base64.getMimeEncoder().encodeToString(content);
        return Files.writeString(file, "-----BEGIN " + label + "-----\n" + encoded + "\n-----END " + label + "-----\n");
    }
}

package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.transport.security.TlsSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Creates PEM certificates with the JDK's keytool. */
public final class TestCertificates {
    private static final String PASSWORD = "test-password";
    private static final String STORE_NAME = "store.p12";

    private TestCertificates() {}

    /** Returns settings that present and trust a new certificate for the IP address {@code host}. */
    public static TlsSettings createSettings(Path parentDirectory, String host) throws Exception {
        return createSettings(parentDirectory, host, "EC");
    }

    /** Further options of keytool may follow the name in {@code keyAlgorithm}. */
    public static TlsSettings createSettings(Path parentDirectory, String host, String keyAlgorithm) throws Exception {
        Path directory = Files.createTempDirectory(parentDirectory, "tls");
        runKeytool(
                directory, "-genkeypair -alias node -dname CN=node -ext san=ip:" + host + " -keyalg " + keyAlgorithm);
        KeyStore store = loadStore(directory);
        Path certificateFile = writeCertificate(directory, store, "node");
        return new TlsSettings(certificateFile, writeKey(directory, store), certificateFile);
    }

    /** Returns settings for each of two roots. They share a chain in which both roots have signed the intermediate key. */
    public static List<TlsSettings> createCrossSignedSettings(Path parentDirectory, String host, String keyAlgorithm)
            throws Exception {
        Path directory = Files.createTempDirectory(parentDirectory, "tls");
        for (String options : List.of(
                "-genkeypair -keyalg EC -ext bc:c -alias old -dname CN=old",
                "-genkeypair -keyalg EC -ext bc:c -alias new -dname CN=new",
                "-genkeypair -keyalg EC -ext bc:c -alias issuer -dname CN=issuer -signer old",
                "-genkeypair -alias node -dname CN=node -signer issuer -ext san=ip:" + host + " -keyalg "
                        + keyAlgorithm,
                "-certreq -alias issuer -file issuer.csr",
                "-gencert -alias new -ext bc:c -infile issuer.csr -rfc -outfile cross.crt")) {
            runKeytool(directory, options);
        }
        KeyStore store = loadStore(directory);
        Path chainFile = Files.writeString(
                directory.resolve("chain.crt"),
                Files.readString(writeCertificate(directory, store, "node"))
                        + Files.readString(writeCertificate(directory, store, "issuer"))
                        + Files.readString(directory.resolve("cross.crt")));
        Path keyFile = writeKey(directory, store);
        return List.of(
                new TlsSettings(chainFile, keyFile, writeCertificate(directory, store, "old")),
                new TlsSettings(chainFile, keyFile, writeCertificate(directory, store, "new")));
    }

    /** Returns a node's certificate, its valid issuer, the root, an expired version of that issuer, and a later one with another key. */
    public static List<X509Certificate> createRenewedChain(Path parentDirectory) throws Exception {
        Path directory = Files.createTempDirectory(parentDirectory, "tls");
        for (String options : List.of(
                "-genkeypair -keyalg EC -ext bc:c -alias root -dname CN=root",
                "-genkeypair -keyalg EC -ext bc:c -alias issuer -dname CN=issuer -signer root",
                "-genkeypair -keyalg EC -alias node -dname CN=node -signer issuer",
                "-genkeypair -keyalg EC -ext bc:c -alias rekeyed -dname CN=issuer -signer root -validity 900",
                "-certreq -alias issuer -file issuer.csr",
                "-gencert -alias root -ext bc:c -infile issuer.csr -outfile expired.crt -startdate -2d -validity 1",
                "-importcert -noprompt -alias expired -file expired.crt")) {
            runKeytool(directory, options);
        }
        KeyStore store = loadStore(directory);
        List<X509Certificate> certificates = new ArrayList<>();
        for (String alias : List.of("node", "issuer", "root", "expired", "rekeyed")) {
            certificates.add((X509Certificate) store.getCertificate(alias));
        }
        return certificates;
    }

    private static void runKeytool(Path directory, String options) throws Exception {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.addAll(List.of(options.split(" ", -1)));
        command.addAll(List.of("-storepass", PASSWORD, "-keystore", STORE_NAME));
        Process keytool = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = keytool.inputReader().readAllAsString();
        assertThat(keytool.waitFor()).as(output).isZero();
    }

    private static KeyStore loadStore(Path directory) throws Exception {
        return KeyStore.getInstance(directory.resolve(STORE_NAME).toFile(), PASSWORD.toCharArray());
    }

    private static Path writeCertificate(Path directory, KeyStore store, String alias) throws Exception {
        return writePem(
                directory.resolve(alias + ".crt"),
                "CERTIFICATE",
                store.getCertificate(alias).getEncoded());
    }

    private static Path writeKey(Path directory, KeyStore store) throws Exception {
        return writePem(
                directory.resolve("node.key"),
                "PRIVATE KEY",
                store.getKey("node", PASSWORD.toCharArray()).getEncoded());
    }

    private static Path writePem(Path file, String label, byte[] content) throws IOException {
        String encoded = Base64.getMimeEncoder().encodeToString(content);
        return Files.writeString(file, "-----BEGIN " + label + "-----\n" + encoded + "\n-----END " + label + "-----\n");
    }
}

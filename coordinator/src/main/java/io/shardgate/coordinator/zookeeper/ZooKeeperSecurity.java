package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.Configuration;
import org.apache.zookeeper.server.auth.DigestLoginModule;
import org.apache.zookeeper.server.auth.ProviderRegistry;
import org.apache.zookeeper.server.auth.SASLAuthenticationProvider;
import org.apache.zookeeper.util.PemReader;
import org.jspecify.annotations.Nullable;

/** Configures ZooKeeper's authentication and TLS. ZooKeeper reads both from state that is global to the JVM. */
final class ZooKeeperSecurity {
    static final String USER_NAME = "shardgate";
    /** ZooKeeper's FIPS mode forbids DIGEST-MD5, its only SASL mechanism that uses a shared secret. */
    static final String FIPS_MODE_PROPERTY = "zookeeper.fips-mode";

    /** The rest of a peer's login context names its member list, from which its password derives. */
    static final String QUORUM_SERVER_PREFIX = "QuorumServer ";

    static final String QUORUM_LEARNER_PREFIX = "QuorumLearner ";

    /** The tag of {@code iPAddress} in RFC 5280. */
    private static final int IP_ADDRESS_NAME_TYPE = 7;

    /** PKCS12 refuses a chain with alternative issuers, such as cross-signed ones. */
    private static final String KEY_STORE_TYPE = "JKS";

    private ZooKeeperSecurity() {}

    /** Returns a key for {@code purpose} that does not reveal the cluster secret. */
    static String deriveKey(ZooKeeperSettings settings, String purpose) {
        String secret = "zookeeper " + Objects.requireNonNullElse(settings.clusterSecret(), "");
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
            return HexFormat.of().formatHex(mac.doFinal(purpose.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("HmacSHA256 is not available", e);
        }
    }

    /** Makes the embedded server require SASL of peers, and of clients if there is a cluster secret. */
    static void configureSasl(ZooKeeperSettings settings) {
        boolean isEnabled = settings.clusterSecret() != null;
        System.setProperty(FIPS_MODE_PROPERTY, "false");
        System.setProperty("zookeeper.sessionRequireClientSASLAuth", String.valueOf(isEnabled));
        System.setProperty("zookeeper.authProvider.sasl", SASLAuthenticationProvider.class.getName());
        // That provider accepts any credential, also before SASL, and the connection retains each one.
        System.setProperty("zookeeper.DigestAuthenticationProvider.enabled", String.valueOf(!isEnabled));
        ProviderRegistry.reset();
        String password = deriveKey(settings, "sasl");
        Configuration.setConfiguration(new Configuration() {
            @Override
            public AppConfigurationEntry @Nullable [] getAppConfigurationEntry(String name) {
                if (name.startsWith(QUORUM_SERVER_PREFIX) || name.startsWith(QUORUM_LEARNER_PREFIX)) {
                    String quorumPassword = deriveKey(settings, "quorum" + name.substring(name.indexOf(' ')));
                    return createLoginEntry(name.startsWith(QUORUM_SERVER_PREFIX), quorumPassword);
                }
                return switch (isEnabled ? name : "") {
                    case "Server" -> createLoginEntry(true, password);
                    case "Client" -> createLoginEntry(false, password);
                    default -> null;
                };
            }
        });
    }

    /** Peers prove their identity with the cluster secret, so only servers present certificates. */
    static void configureTls(ZooKeeperSettings settings, ZooKeeperSettings.TlsKeys tls) throws IOException {
        checkAdvertisedHost(settings, tls);
        Path keyStore = getKeyStorePath(settings);
        Files.deleteIfExists(keyStore);
        // A killed process of an earlier release leaves its key in one of these files.
        Files.deleteIfExists(keyStore.resolveSibling("zookeeper-keystore.p12"));
        Files.deleteIfExists(keyStore.resolveSibling("zookeeper-keystore.pem"));
        Files.createFile(keyStore, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        writeKeyStore(keyStore, tls);
        Path trustStore = settings.dataDirectory().resolve("zookeeper-truststore.pem");
        Files.writeString(trustStore, tls.trustedCertificates());
        for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
            System.setProperty(prefix + "keyStore.location", keyStore.toString());
            System.setProperty(prefix + "keyStore.type", KEY_STORE_TYPE);
            System.setProperty(prefix + "keyStore.password", USER_NAME);
            System.setProperty(prefix + "trustStore.location", trustStore.toString());
            System.setProperty(prefix + "trustStore.type", "PEM");
            System.setProperty(prefix + "clientAuth", "none");
        }
        ClientPortTlsContext.installContext();
    }

    /** Returns the file that joins the key and the certificates, as ZooKeeper requires. It exists while the store runs. */
    static Path getKeyStorePath(ZooKeeperSettings settings) {
        return settings.dataDirectory().resolve("zookeeper-keystore.jks");
    }

    /** Unlike the JDK, ZooKeeper compares a host name with its final dot, after it has tried the host's IP address. */
    private static void checkAdvertisedHost(ZooKeeperSettings settings, ZooKeeperSettings.TlsKeys tls)
            throws IOException {
        String host = EnsembleMember.getAdvertisedMember(settings).host();
        if (settings.externalConnectString() != null || !host.endsWith(".")) {
            return;
        }
        try {
            Collection<List<?>> names = PemReader.readCertificateChain(tls.certificateChain())
                    .getFirst()
                    .getSubjectAlternativeNames();
            if (names == null
                    || names.stream().noneMatch(name -> name.getFirst().equals(IP_ADDRESS_NAME_TYPE))) {
                throw new IllegalArgumentException(
                        "ZooKeeper cannot verify a certificate for the advertised host=" + host
                                + ", which ends in a dot; omit the dot, or add the host's IP address to the certificate");
            }
        } catch (CertificateException e) {
            throw new IOException("cannot read the names of the TLS certificate: " + e.getMessage(), e);
        }
    }

    /** ZooKeeper's PEM reader knows no Ed25519 keys. The file's permissions protect the key, not its password. */
    private static void writeKeyStore(Path file, ZooKeeperSettings.TlsKeys tls) throws IOException {
        try (OutputStream output = Files.newOutputStream(file)) {
            Certificate[] chain =
                    PemReader.readCertificateChain(tls.certificateChain()).toArray(Certificate[]::new);
            byte[] encodedKey = Base64.getMimeDecoder().decode(tls.privateKey().split("-----[A-Z ]+ KEY-----", -1)[1]);
            KeyStore store = KeyStore.getInstance(KEY_STORE_TYPE);
            store.load(null, null);
            store.setKeyEntry(
                    USER_NAME,
                    KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm())
                            .generatePrivate(new PKCS8EncodedKeySpec(encodedKey)),
                    USER_NAME.toCharArray(),
                    chain);
            store.store(output, USER_NAME.toCharArray());
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot write the TLS key to file=" + file + ": " + e.getMessage(), e);
        }
    }

    private static AppConfigurationEntry[] createLoginEntry(boolean isServer, String password) {
        Map<String, String> options =
                isServer ? Map.of("user_" + USER_NAME, password) : Map.of("username", USER_NAME, "password", password);
        return new AppConfigurationEntry[] {
            new AppConfigurationEntry(
                    DigestLoginModule.class.getName(), AppConfigurationEntry.LoginModuleControlFlag.REQUIRED, options)
        };
    }
}

package io.shardgate.transport.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the PEM files of TLS. As RFC 7468 advises, white space and the text between blocks are ignored. */
public final class PemFiles {
    public static final String CERTIFICATE_LABEL = "CERTIFICATE";
    public static final String KEY_LABEL = "PRIVATE KEY";

    private static final int MAXIMUM_FILE_BYTES = 4 << 20;

    private PemFiles() {}

    /** Returns the blocks with {@code label} in the strict form that ZooKeeper requires. */
    public static String readNormalizedText(Path file, String label) {
        return formatBlocks(readBlocks(file, label), label);
    }

    /** Returns the certificate chain in order, and in the strict form that ZooKeeper requires. */
    public static String readChainText(Path file) {
        List<byte[]> blocks = new ArrayList<>();
        for (X509Certificate certificate : readChain(file)) {
            try {
                blocks.add(certificate.getEncoded());
            } catch (CertificateEncodingException e) {
                throw new IllegalStateException("cannot encode a certificate of TLS file " + file, e);
            }
        }
        return formatBlocks(blocks, CERTIFICATE_LABEL);
    }

    static List<X509Certificate> readChain(Path file) {
        return CertificatePath.sortChain(readCertificates(file));
    }

    private static String formatBlocks(List<byte[]> blocks, String label) {
        return blocks.stream()
                .map(Base64.getMimeEncoder()::encodeToString)
                .map(text -> "-----BEGIN " + label + "-----\n" + text + "\n-----END " + label + "-----\n")
                .collect(Collectors.joining());
    }

    static List<X509Certificate> readCertificates(Path file) {
        byte[] text = readNormalizedText(file, CERTIFICATE_LABEL).getBytes(ISO_8859_1);
        try {
            return CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(text)).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(
                    "TLS file " + file + " has an invalid certificate: " + e.getMessage(), e);
        }
    }

    /** Reads the key of {@code certificate}. Another key would otherwise be noticed only by failing handshakes. */
    static PrivateKey readKey(Path file, X509Certificate certificate) {
        PublicKey publicKey = certificate.getPublicKey();
        String algorithm = publicKey.getAlgorithm();
        try {
            PrivateKey key = KeyFactory.getInstance(algorithm)
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(readBlocks(file, KEY_LABEL).getFirst()));
            Signature signature = Signature.getInstance(
                    switch (algorithm) {
                        case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
                        case "EC" -> "SHA256withECDSA";
                        default -> algorithm;
                    });
            signature.initSign(key);
            byte[] proof = signature.sign();
            signature.initVerify(publicKey);
            if (!signature.verify(proof)) {
                throw new GeneralSecurityException("the public keys differ");
            }
            return key;
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(
                    "TLS file " + file + " is not the " + algorithm + " key of the first certificate, whose subject is "
                            + certificate.getSubjectX500Principal(),
                    e);
        }
    }

    private static List<byte[]> readBlocks(Path file, String label) {
        String text;
        try (InputStream input = Files.newInputStream(file)) {
            text = new String(input.readNBytes(MAXIMUM_FILE_BYTES), ISO_8859_1);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read TLS file " + file + ": " + e, e);
        }
        List<byte[]> blocks;
        try {
            blocks = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END ")
                    .matcher(text)
                    .results()
                    .map(match -> Base64.getDecoder().decode(match.group(1).replaceAll("\\s", "")))
                    .toList();
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("TLS file " + file + " has invalid Base64 text: " + e.getMessage(), e);
        }
        if (blocks.isEmpty()) {
            throw new IllegalArgumentException("TLS file " + file + " has no complete block 'BEGIN " + label + "'"
                    + (text.contains(" " + label + "-----") && label.equals(KEY_LABEL)
                            ? "; convert the key with 'openssl pkcs8 -topk8 -nocrypt'"
                            : ""));
        }
        return blocks;
    }
}

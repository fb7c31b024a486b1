package io.shardgate.transport.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardgate.transport.TestCertificates;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CertificatePathTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"-2d, CN=node expired at", "+1d, CN=node is not valid before"})
    void refusesACertificateOutsideItsValidityPeriod(String startDate, String expectedMessage) throws Exception {
        TlsSettings settings = createSettings(startDate);
        assertThatThrownBy(() -> new TlsContext(settings)).hasMessageContainingAll("node.crt", expectedMessage);
    }

    @Test
    void expiresWithItsOwnCertificateAndIgnoresAnUnusedOneWithTheSameSubject() throws Exception {
        X509Certificate current = PemFiles.readCertificates(
                        createSettings("-1H").certificateFile())
                .getFirst();
        X509Certificate expired = PemFiles.readCertificates(
                        createSettings("-2d").certificateFile())
                .getFirst();
        Instant expiry = CertificatePath.getExpiry(current);

        CertificatePath path = new CertificatePath(List.of(current, expired), List.of(expired, current));

        assertThat(path.getFirstToExpire()).isEqualTo(current);
        assertThat(path.findValidityProblem(expiry)).isEmpty();
        assertThat(path.findValidityProblem(expiry.plusSeconds(1)))
                .contains("the certificate CN=node expired at " + expiry);
    }

    @ParameterizedTest
    @ValueSource(strings = {"EC", "Ed25519"})
    void acceptsOnlyTheHostNamesOfTheCertificate(String keyAlgorithm) throws Exception {
        TlsContext context = new TlsContext(TestCertificates.createSettings(
                directory, "127.0.0.1,ip:::1,dns:node.example,dns:*.pods.example", keyAlgorithm));

        List.of("127.0.0.1", "::1", "0:0:0:0:0:0:0:1", "NODE.example", "storage-0.pods.example")
                .forEach(context::checkHostName);

        for (String host : List.of("127.0.0.2", "node", "other.example")) {
            assertThatThrownBy(() -> context.checkHostName(host))
                    .hasMessageContainingAll("host=" + host, "subject alternative");
        }
    }

    @Test
    void servesAChainThatHasItsCertificateTwice() throws Exception {
        TlsSettings settings = TestCertificates.createSettings(directory, "127.0.0.1");
        Files.writeString(
                settings.certificateFile(),
                Files.readString(settings.certificateFile()).repeat(2));

        assertThatNoException().isThrownBy(() -> new TlsContext(settings).checkHostName("127.0.0.1"));
    }

    @Test
    void servesTheSigningIssuerWithTheLatestExpiryInAnyFileOrder() throws Exception {
        List<X509Certificate> certificates = TestCertificates.createRenewedChain(directory);
        List<X509Certificate> expectedPath = certificates.subList(0, 3);

        for (int distance = 0; distance < certificates.size(); distance++) {
            List<X509Certificate> fileOrder = new ArrayList<>(certificates);
            Collections.rotate(fileOrder, distance);
            List<X509Certificate> chain = CertificatePath.sortChain(fileOrder);

            assertThat(chain).containsExactlyInAnyOrderElementsOf(certificates);
            assertThat(chain.subList(0, 3)).as("distance=%d", distance).isEqualTo(expectedPath);
        }
    }

    private TlsSettings createSettings(String startDate) throws Exception {
        return TestCertificates.createSettings(directory, "127.0.0.1", "EC -validity 1 -startdate " + startDate);
    }
}

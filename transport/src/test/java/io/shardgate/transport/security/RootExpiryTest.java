package io.shardgate.transport.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The certificates are valid for 5, 730 and 365 days from one date. The test does not depend on the current time. */
class RootExpiryTest {
    private static final String ROOT = """
            -----BEGIN CERTIFICATE-----
            MIIBMjCB5aADAgECAhRtEvUWy1dBwFLwxk9PBJcI2JmSVjAFBgMrZXAwDzENMAsG
            A1UEAwwEcm9vdDAeFw0yNzAxMTAwMjE0NDdaFw0yNzAxMTUwMjE0NDdaMA8xDTAL
            BgNVBAMMBHJvb3QwKjAFBgMrZXADIQDnRjIltHp1Nb/W70GIRu9lKoHJLO3DwaRe
            RNeKrD9ZFqNTMFEwHQYDVR0OBBYEFKUp08KdNv2ilCBFPwjORzEYEn3UMB8GA1Ud
            IwQYMBaAFKUp08KdNv2ilCBFPwjORzEYEn3UMA8GA1UdEwEB/wQFMAMBAf8wBQYD
            K2VwA0EAjD65p8dQI/PCsZx+fbIaHk0v8QAkxrPDQtC+Wkh+cKlzCkVPplF4ppoP
            Y0n6XTFtG5PGM/ngD5HrRVlUh4F6Cw==
            -----END CERTIFICATE-----
            """;
    private static final String INTERMEDIATE = """
            -----BEGIN CERTIFICATE-----
            MIIBOjCB7aADAgECAhRP8u3gvZ10q0OqM/flTFG3DAQc2zAFBgMrZXAwDzENMAsG
            A1UEAwwEcm9vdDAeFw0yNzAxMTAwMjE0NDdaFw0yOTAxMDkwMjE0NDdaMBcxFTAT
            BgNVBAMMDGludGVybWVkaWF0ZTAqMAUGAytlcAMhADeHo9AnTh8IxofhuBBB09ea
            /cYahZJUXE9H/N4Dgk9ao1MwUTAPBgNVHRMBAf8EBTADAQH/MB0GA1UdDgQWBBRZ
            EGz7l0CD2zSpte1++25u0htJgTAfBgNVHSMEGDAWgBSlKdPCnTb9opQgRT8Izkcx
            GBJ91DAFBgMrZXADQQABNzZA0S/X01XbMq948B8J4qI1TtjMbuybehOv6zWVpWU+
            yP9MjzrEEC+tyIQRz40kViz3KxZI5DqLhFZXv8MD
            -----END CERTIFICATE-----
            """;
    private static final String NODE = """
            -----BEGIN CERTIFICATE-----
            MIHgMIGTAhRTA4d/HFr3hXAlTkOIMQPIx8t2azAFBgMrZXAwFzEVMBMGA1UEAwwM
            aW50ZXJtZWRpYXRlMB4XDTI3MDExMDAyMTQ0N1oXDTI4MDExMDAyMTQ0N1owDzEN
            MAsGA1UEAwwEbm9kZTAqMAUGAytlcAMhAMwaPkPGgTRm8m68AMqYYdJHHvqygKOr
            HFS8fWEatXeOMAUGAytlcANBALP+cC9cQZb1xqXDED7h8Vjl3EX8qXxUSMRnwgtf
            +iLB1NaHYKmIhQHppvbjnnr8KlDR2fanYeEjN28sh50iGQo=
            -----END CERTIFICATE-----
            """;

    @Test
    void rootExpiresFirstAlthoughItsIntermediateCertificateIsTrustedToo() throws CertificateException {
        CertificatePath path = new CertificatePath(
                List.of(parseCertificate(NODE), parseCertificate(INTERMEDIATE)),
                List.of(parseCertificate(INTERMEDIATE), parseCertificate(ROOT)));

        assertThat(path.getFirstToExpire().getSubjectX500Principal())
                .as("the subject of the first certificate to expire")
                .hasToString("CN=root");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NIR", "NRI", "RIN", "INR", "NNIR", "NIIRN"})
    void chainIsReadInTheOrderOfItsIssuers(String order, @TempDir Path directory) throws Exception {
        Map<String, String> blocks = Map.of("N", NODE, "I", INTERMEDIATE, "R", ROOT);
        Path file = Files.writeString(
                directory.resolve("chain.crt"),
                order.chars().mapToObj(Character::toString).map(blocks::get).collect(Collectors.joining()));

        assertThat(PemFiles.readChain(file))
                .containsExactly(parseCertificate(NODE), parseCertificate(INTERMEDIATE), parseCertificate(ROOT));
        assertThat(PemFiles.readChainText(file).replaceAll("\\s", ""))
                .isEqualTo((NODE + INTERMEDIATE + ROOT).replaceAll("\\s", ""));
    }

    private static X509Certificate parseCertificate(String pem) throws CertificateException {
        return (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(pem.getBytes(UTF_8)));
    }
}

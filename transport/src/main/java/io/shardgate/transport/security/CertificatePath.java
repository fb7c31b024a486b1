package io.shardgate.transport.security;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds only the certificates that a peer needs to verify this process, so an unused one in a bundle may expire. Immutable. */
public final class CertificatePath {
    private static final Comparator<X509Certificate> BY_EXPIRY = Comparator.comparing(CertificatePath::getExpiry);

    private final List<X509Certificate> certificates = new ArrayList<>();
    private final @Nullable X509Certificate trustAnchor;

    CertificatePath(List<X509Certificate> chain, List<X509Certificate> trustedCertificates) {
        X509Certificate next = chain.getFirst();
        X509Certificate anchor = null;
        while (next != null && anchor == null && !certificates.contains(next)) {
            certificates.add(next);
            anchor = findIssuer(next, trustedCertificates);
            next = findIssuer(next, chain);
        }
        trustAnchor = anchor;
    }

    public static Instant getExpiry(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    /** Includes the trust anchor, whose expiry the JDK ignores, but clients with OpenSSL do not. */
    public X509Certificate getFirstToExpire() {
        return Stream.concat(certificates.stream(), Stream.ofNullable(trustAnchor))
                .min(BY_EXPIRY)
                .orElseThrow();
    }

    /** Returns why other processes refuse the path at {@code time}. */
    public Optional<String> findValidityProblem(Instant time) {
        for (X509Certificate certificate : certificates) {
            String prefix = "the certificate " + certificate.getSubjectX500Principal();
            Instant startTime = certificate.getNotBefore().toInstant();
            if (time.isAfter(getExpiry(certificate))) {
                return Optional.of(prefix + " expired at " + getExpiry(certificate));
            } else if (time.isBefore(startTime)) {
                return Optional.of(prefix + " is not valid before " + startTime);
            }
        }
        return Optional.empty();
    }

    private static @Nullable X509Certificate findIssuer(X509Certificate certificate, List<X509Certificate> candidates) {
        return candidates.stream()
                .filter(candidate -> candidate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()))
                .filter(candidate -> isSignedBy(certificate, candidate))
                .max(BY_EXPIRY)
                .orElse(null);
    }

    private static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
        try {
            certificate.verify(issuer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }
}

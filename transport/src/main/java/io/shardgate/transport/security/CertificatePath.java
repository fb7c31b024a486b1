package io.shardgate.transport.security;

import static java.util.stream.Collectors.toCollection;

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
    /** The trust anchor, and its issuers as far as they are trusted too. */
    private final List<X509Certificate> trustedIssuers = new ArrayList<>();

    CertificatePath(List<X509Certificate> chain, List<X509Certificate> trustedCertificates) {
        X509Certificate next = chain.getFirst();
        X509Certificate anchor = null;
        while (next != null && anchor == null && !certificates.contains(next)) {
            certificates.add(next);
            anchor = findIssuer(next, trustedCertificates);
            next = findIssuer(next, chain);
        }
        while (anchor != null && !trustedIssuers.contains(anchor)) {
            trustedIssuers.add(anchor);
            anchor = findIssuer(anchor, trustedCertificates);
        }
    }

    /**
     * Returns the chain in the order that TLS needs: from the first certificate that has issued no other, through its issuers. Alternative
     * issuers, such as cross-signed ones, follow that path, because a peer may trust only their root. The path takes the issuers that
     * the constructor checks, because the JDK ignores the alternatives if the path reaches a trusted root.
     */
    static List<X509Certificate> sortChain(List<X509Certificate> certificates) {
        List<X509Certificate> unusedCertificates =
                certificates.stream().distinct().collect(toCollection(ArrayList::new));
        Optional<X509Certificate> next = certificates.stream()
                .filter(candidate -> certificates.stream()
                        .noneMatch(other -> isNamedIssuer(candidate, other) && !isNamedIssuer(other, candidate)))
                .findFirst()
                .or(() -> certificates.stream().findFirst());
        List<X509Certificate> chain = new ArrayList<>();
        while (next.isPresent()) {
            chain.add(next.get());
            unusedCertificates.remove(next.get());
            next = chain.reversed().stream()
                    .flatMap(issued -> Stream.concat(
                            Stream.ofNullable(findIssuer(issued, unusedCertificates)),
                            unusedCertificates.stream().filter(candidate -> isNamedIssuer(candidate, issued))))
                    .findFirst();
        }
        return chain;
    }

    public static Instant getExpiry(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    /** Includes the trusted issuers, whose expiry the JDK ignores, but clients with OpenSSL do not. */
    public X509Certificate getFirstToExpire() {
        return Stream.concat(certificates.stream(), trustedIssuers.stream())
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
                .filter(candidate -> isNamedIssuer(candidate, certificate))
                .filter(candidate -> isSignedBy(certificate, candidate))
                .max(BY_EXPIRY)
                .orElse(null);
    }

    private static boolean isNamedIssuer(X509Certificate issuer, X509Certificate certificate) {
        return issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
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

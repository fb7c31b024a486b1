package io.shardgate.transport.security;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** A non-empty UTF-8 credential that {@link #toString} does not reveal. */
public final class Secret {
    private static final int MAXIMUM_FILE_BYTES = 4096;
    private static final String MAC_ALGORITHM = "HmacSHA256";

    private final byte[] bytes;

    /** White space around {@code text} is ignored. {@code source} names the origin of {@code text} in error messages. */
    public Secret(String text, String source) {
        if (text.isBlank()) {
            throw new IllegalArgumentException("the secret in " + source + " is empty");
        }
        bytes = text.strip().getBytes(StandardCharsets.UTF_8);
    }

    /** Returns the secret in {@code file} if that is given, or else in the environment variable, or else null. */
    public static @Nullable Secret loadSecret(
            @Nullable Path file, Map<String, String> environment, String variableName) {
        if (file != null) {
            return readFile(file);
        }
        String text = environment.get(variableName);
        if (text != null && text.contains("\ufffd")) {
            throw new IllegalArgumentException("environment variable " + variableName
                    + " is not valid text in this locale; use a secret file, or set LC_ALL=C.UTF-8");
        }
        return text == null ? null : new Secret(text, "environment variable " + variableName);
    }

    /** Reads a file. A byte order mark is not part of the secret. */
    public static Secret readFile(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] content = input.readNBytes(MAXIMUM_FILE_BYTES + 1);
            if (content.length > MAXIMUM_FILE_BYTES) {
                throw new IllegalArgumentException("secret file " + file + " exceeds " + MAXIMUM_FILE_BYTES + " bytes");
            }
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(content))
                    .toString();
            return new Secret(text.replaceFirst("\\A\\x{FEFF}", ""), "file " + file);
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException("secret file " + file + " is not UTF-8 text", e);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read secret file " + file + ": " + e, e);
        }
    }

    /** Compares in a time that depends only on the length of {@code candidate}. */
    public boolean matchesCandidate(byte[] candidate) {
        return MessageDigest.isEqual(candidate, bytes);
    }

    /** Returns the 32-byte HMAC-SHA256 of the concatenation of {@code parts}. */
    public byte[] computeMac(byte[]... parts) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(bytes, MAC_ALGORITHM));
            for (byte[] part : parts) {
                mac.update(part);
            }
            return mac.doFinal();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("algorithm=" + MAC_ALGORITHM + " is unavailable", e);
        }
    }

    public byte[] getBytes() {
        return bytes.clone();
    }

    public String getText() {
        return new String(bytes, StandardCharsets.UTF_8);
    }

    @Override
    public String toString() {
        return "<redacted>";
    }
}

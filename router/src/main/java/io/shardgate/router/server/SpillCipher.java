package io.shardgate.router.server;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** AES in counter mode for one temporary file, with a random key that exists only in memory. Thread-safe. */
final class SpillCipher {
    private static final int BLOCK_BYTES = 16;
    private static final int KEY_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final SecretKeySpec key;

    SpillCipher() {
        byte[] keyBytes = new byte[KEY_BYTES];
        RANDOM.nextBytes(keyBytes);
        key = new SecretKeySpec(keyBytes, "AES");
    }

    /** Encrypts or decrypts {@code input}, which is at {@code fileOffset}; counter mode makes those the same operation. */
    byte[] transformBytes(ByteBuffer input, int fileOffset) {
        byte[] counter = ByteBuffer.allocate(BLOCK_BYTES)
                .putInt(BLOCK_BYTES - Integer.BYTES, fileOffset / BLOCK_BYTES)
                .array();
        byte[] bytes = new byte[input.remaining()];
        input.get(input.position(), bytes);
        try {
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
            cipher.update(new byte[fileOffset % BLOCK_BYTES]);
            return cipher.doFinal(bytes);
        } catch (GeneralSecurityException error) {
            throw new IllegalStateException("The JDK lacks AES in counter mode", error);
        }
    }
}

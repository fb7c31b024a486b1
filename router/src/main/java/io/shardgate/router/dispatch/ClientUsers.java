package io.shardgate.router.dispatch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A name keeps its {@link User} object for as long as every update lists it. So a change of access reaches open connections, and the
 * connections of a removed user never regain access. Thread-safe.
 */
public final class ClientUsers {
    public static final String DEFAULT_NAME = "default";

    /** The configuration of one user. */
    public record Definition(String name, boolean mayWrite, List<String> passwords) {
        public static Definition createDefault(String password) {
            return new Definition(DEFAULT_NAME, true, List.of(password));
        }

        /** Omits the passwords. */
        @Override
        public String toString() {
            return name;
        }
    }

    /** The identity of authenticated connections. */
    public static final class User {
        private volatile Definition definition;
        private volatile boolean isRemoved;

        private User(Definition definition) {
            this.definition = definition;
        }

        public String getName() {
            return definition.name();
        }

        public boolean mayWrite() {
            return definition.mayWrite();
        }

        public boolean isRemoved() {
            return isRemoved;
        }
    }

    private volatile Map<String, User> usersByName = Map.of();

    public ClientUsers(List<Definition> definitions) {
        replaceUsers(definitions);
    }

    public synchronized void replaceUsers(List<Definition> definitions) {
        Map<String, User> updated = new HashMap<>();
        for (Definition definition : definitions) {
            User user = usersByName.getOrDefault(definition.name(), new User(definition));
            user.definition = definition;
            updated.put(definition.name(), user);
        }
        usersByName.forEach((name, user) -> user.isRemoved = !updated.containsKey(name));
        usersByName = updated;
    }

    /** Returns null unless {@code password} is one of the passwords of {@code name}. */
    public @Nullable User authenticateUser(byte[] name, byte[] password) {
        User user = usersByName.get(new String(name, ISO_8859_1));
        // The time of isEqual depends only on the length of its first argument, which the client already knows.
        boolean isValid = user != null
                && user.definition.passwords().stream()
                        .anyMatch(expected -> MessageDigest.isEqual(password, expected.getBytes(UTF_8)));
        return isValid ? user : null;
    }
}

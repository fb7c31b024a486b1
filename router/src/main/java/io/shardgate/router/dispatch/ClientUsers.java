package io.shardgate.router.dispatch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Each pair of a name and a password keeps its {@link User} object for as long as every update lists it. So a change of access
 * reaches open connections, and the connections of a removed user or password never regain access. Thread-safe.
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

    /** The users by name, and then by password. */
    private volatile Map<String, Map<String, User>> usersByName = Map.of();

    public ClientUsers(List<Definition> definitions) {
        replaceUsers(definitions);
    }

    public synchronized void replaceUsers(List<Definition> definitions) {
        Map<String, Map<String, User>> updated = new HashMap<>();
        for (Definition definition : definitions) {
            Map<String, User> formerUsers = usersByName.getOrDefault(definition.name(), Map.of());
            Map<String, User> users = new HashMap<>();
            for (String password : definition.passwords()) {
                User user = formerUsers.getOrDefault(password, new User(definition));
                user.definition = definition;
                users.put(password, user);
            }
            updated.put(definition.name(), users);
        }
        usersByName.forEach((name, users) -> users.forEach((password, user) ->
                user.isRemoved = !updated.getOrDefault(name, Map.of()).containsKey(password)));
        usersByName = updated;
    }

    /** Returns null unless {@code password} is one of the passwords of {@code name}. */
    public @Nullable User authenticateUser(byte[] name, byte[] password) {
        // The time of isEqual depends only on the length of its first argument, which the client already knows.
        return usersByName.getOrDefault(new String(name, ISO_8859_1), Map.of()).entrySet().stream()
                .filter(entry -> MessageDigest.isEqual(password, entry.getKey().getBytes(UTF_8)))
                .map(Map.Entry::getValue)
                .findAny()
                .orElse(null);
    }
}

package io.shardgate.server;

import java.nio.file.Path;
import java.util.Map;

/** The directory of the current user's files that may be lost at any time. */
public final class UserCache {
    private UserCache() {}

    public static Path getDirectory() {
        Map<String, String> variables = System.getenv();
        String homeDirectory = variables.getOrDefault("HOME", System.getProperty("user.home"));
        return Path.of(variables.getOrDefault("XDG_CACHE_HOME", homeDirectory + "/.cache"), "shardgate");
    }
}

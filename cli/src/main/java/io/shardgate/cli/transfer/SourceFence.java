package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.text.CliException;
import io.shardgate.protocol.RespReplyParser.ErrorReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** Completes the fence of a Redis or Valkey server, and verifies that it refuses every write, on the connection that reads its keys. */
final class SourceFence {
    /** No deployment has this many replicas, so the setting is an operator's fence. */
    private static final int FENCE_REPLICA_COUNT = 1_000;

    private static final String FENCE_COMMAND = "CONFIG SET min-replicas-to-write " + FENCE_REPLICA_COUNT;
    private static final String SCRIPT_FENCE_COMMAND = "ACL SETUSER <user> -@scripting";
    private static final List<String> SCRIPT_COMMANDS = List.of("eval", "evalsha");
    private static final Set<String> SCRIPT_CATEGORIES = Set.of("@all", "@slow", "@scripting");

    private final ServerConnection connection;

    /** Before Redis 7.0, {@link #FENCE_COMMAND} does not apply to scripts. */
    private final boolean exemptsScripts;

    /** Throws a CliException if the server cannot be fenced. */
    SourceFence(ServerConnection connection) throws IOException {
        this.connection = connection;
        exemptsScripts = connection
                .readInfo("default")
                .getOrDefault("redis_version", "0.")
                .matches("[0-6]\\..*");
        boolean _ = isFenced();
    }

    String describeFirstStep() {
        return "To finish, run on it: " + FENCE_COMMAND;
    }

    /** Returns whether the server refuses every write. Once the operator has fenced it, this first denies its exempt scripts. */
    boolean completeFence() throws IOException {
        if (!isFenced()) {
            return false;
        }
        List<String> userNames = exemptsScripts ? listScriptUsers() : List.of();
        for (String userName : userNames) {
            Object reply = connection.executeCommand("ACL", "SETUSER", userName, "-@scripting");
            if (listScriptUsers().contains(userName)) {
                throw new CliException("scripts of user=" + userName
                        + " can still write, because the source is older than Redis 7.0"
                        + (reply instanceof ErrorReply error ? ", and it replied: " + error.message() : "") + "; run "
                        + SCRIPT_FENCE_COMMAND + ", and repeat the command with --delete-missing");
            }
            TransferReport.printNotice("Denied the scripts of the source's user=" + userName
                    + ", because this version exempts them from min-replicas-to-write");
        }
        return userNames.isEmpty();
    }

    /** Sets the fence of a replica, which keeps applying its primary's writes. */
    void setFence() throws IOException {
        Object reply = connection.executeCommand("CONFIG", "SET", "min-replicas-to-write", FENCE_REPLICA_COUNT);
        // The first call may only deny the scripts.
        boolean _ = completeFence();
        if (!completeFence()) {
            throw new CliException(FENCE_COMMAND + " has had no effect"
                    + (reply instanceof ErrorReply error ? ": " + error.message() : ""));
        }
    }

    /** Writes the server's settings to its files, so that they outlast a restart. Returns the failures. */
    List<String> saveSettings() throws IOException {
        List<String> failures = new ArrayList<>();
        boolean hasAclFile = exemptsScripts && !readTextSetting("aclfile").isEmpty();
        if (connection.executeCommand("CONFIG", "REWRITE") instanceof ErrorReply error) {
            failures.add("cannot save its settings (" + error.message() + "), so its start options need "
                    + "min-replicas-to-write"
                    + (exemptsScripts && !hasAclFile ? " and -@scripting for each user" : ""));
        }
        if (hasAclFile && connection.executeCommand("ACL", "SAVE") instanceof ErrorReply error) {
            failures.add("cannot save its users (" + error.message() + "), so its ACL file needs -@scripting for each");
        }
        return failures;
    }

    /** Returns whether the operator has run {@link #FENCE_COMMAND}. Throws a CliException if the server still accepts writes. */
    private boolean isFenced() throws IOException {
        if (readSetting("min-replicas-max-lag") == 0) {
            throw new CliException(
                    "--follow needs min-replicas-max-lag above 0 on the source, or it cannot refuse writes");
        } else if (readSetting("min-replicas-to-write") < FENCE_REPLICA_COUNT) {
            return false;
        } else if (!(connection.executeCommand("DEL", "shardgate-absent-" + UUID.randomUUID()) instanceof ErrorReply)) {
            throw new CliException("the source accepts writes after " + FENCE_COMMAND
                    + "; stop its clients, and import with --delete-missing instead of --follow");
        }
        return true;
    }

    /** Returns whether a line of {@code ACL LIST} allows a script. */
    static boolean allowsScripts(String userRules) {
        for (String command : SCRIPT_COMMANDS) {
            boolean isAllowed = false;
            for (String rule : userRules.split(" ", -1)) {
                if (rule.matches("[+-].+")
                        && (SCRIPT_CATEGORIES.contains(rule.substring(1))
                                || rule.matches("." + command + "(\\|.*)?"))) {
                    isAllowed = rule.startsWith("+");
                }
            }
            if (isAllowed) {
                return true;
            }
        }
        return false;
    }

    /** A disabled user counts too, because its connections stay open. */
    private List<String> listScriptUsers() throws IOException {
        List<String> userNames = new ArrayList<>();
        for (Object line : connection.castReply(connection.executeCommand("ACL", "LIST"), List.class)) {
            String userRules = new String(connection.castReply(line, byte[].class), UTF_8);
            if (allowsScripts(userRules)) {
                userNames.add(userRules.split(" ", 3)[1]);
            }
        }
        return userNames;
    }

    private long readSetting(String name) throws IOException {
        return Long.parseLong(readTextSetting(name));
    }

    private String readTextSetting(String name) throws IOException {
        Object reply = connection.executeCommand("CONFIG", "GET", name);
        if (reply instanceof List<?> pair && pair.size() == 2 && pair.getLast() instanceof byte[] value) {
            return new String(value, UTF_8);
        }
        throw new CliException("--follow needs CONFIG GET " + name + " on the source"
                + (reply instanceof ErrorReply error ? ", which replied: " + error.message() : ""));
    }
}

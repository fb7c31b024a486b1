package io.shardgate.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.shardgate.router.dispatch.ClientUsers;
import io.shardgate.router.dispatch.ClientUsers.Definition;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A router's users are those of the last valid content of {@code --users-file}, without any user or password that an invalid
 * content no longer names. No message quotes a line, which holds passwords.
 */
final class UsersFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(UsersFile.class);
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long MAX_FILE_BYTES = 1 << 20;
    private static final Pattern LINE_PATTERN =
            Pattern.compile("([!-~]{1,128}) (read-only|read-write) ([^# ][^ ]{0,1023})(?: ([^# ][^ ]{0,1023}))?");
    private static final Pattern WHITE_SPACE = Pattern.compile("\\s+", Pattern.UNICODE_CHARACTER_CLASS);
    /** U+FFFD stands for bytes that are not UTF-8. */
    private static final Pattern INVISIBLE_CHARACTERS = Pattern.compile("[\\p{Cc}\\p{Cf}\\x{FFFD}&&\\S]");

    private final Path file;
    private final SecuritySettings security;
    private final ClientUsers users;
    private List<Definition> appliedDefinitions;
    private String lastReadText;
    private volatile String problem = "";

    /** Throws IllegalArgumentException unless {@code file} is valid. */
    UsersFile(Path file, SecuritySettings security) {
        this.file = file;
        this.security = security;
        lastReadText = readText();
        appliedDefinitions = parseDefinitions(lastReadText);
        if (appliedDefinitions.isEmpty()) {
            throw createError("it defines no user, and there is no client password");
        }
        users = new ClientUsers(appliedDefinitions);
    }

    ClientUsers getUsers() {
        return users;
    }

    /** Returns why the file's content is not in force, or an empty string. */
    String getProblem() {
        return problem;
    }

    /** Polls the content, because a watch or a modification time misses the replacement of a symbolic link, as in Kubernetes. */
    AutoCloseable startPolling() {
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("users-file").factory());
        var _ = executor.scheduleWithFixedDelay(this::pollFile, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return executor::shutdown;
    }

    /** Applies a content that two consecutive calls have read, because one may see a file that is being written. */
    void pollFile() {
        try {
            String text = readText();
            boolean isStable = text.equals(lastReadText);
            lastReadText = text;
            if (isStable) {
                applyText(text);
                problem = "";
            }
        } catch (IllegalArgumentException e) {
            String message = requireNonNull(e.getMessage());
            if (!problem.equals(message)) {
                LOGGER.error("Keeping the former users that the file has not removed: {}", message);
            }
            problem = message;
        }
    }

    private void applyText(String text) {
        try {
            applyDefinitions(parseDefinitions(text));
        } catch (IllegalArgumentException e) {
            // A mistake in one line must neither preserve a removed user or password nor lock out the others.
            List<String> lines = splitLines(INVISIBLE_CHARACTERS.matcher(text).replaceAll(""));
            applyDefinitions(appliedDefinitions.stream()
                    .map(definition -> retainListedPasswords(definition, lines))
                    .filter(definition -> !definition.passwords().isEmpty())
                    .toList());
            throw e;
        }
    }

    private Definition retainListedPasswords(Definition definition, List<String> lines) {
        if (security.clientPassword() != null && definition.name().equals(ClientUsers.DEFAULT_NAME)) {
            return definition;
        }
        Set<String> listedWords = lines.stream()
                .map(line -> List.of(line.split(" ", -1)))
                .filter(words -> words.getFirst().equals(definition.name()))
                // A line that ends before its passwords is incomplete, and removes none.
                .flatMap(words -> words.size() < 3
                        ? definition.passwords().stream()
                        : words.stream().skip(1))
                .collect(Collectors.toSet());
        return new Definition(
                definition.name(),
                definition.mayWrite(),
                definition.passwords().stream().filter(listedWords::contains).toList());
    }

    private void applyDefinitions(List<Definition> definitions) {
        if (!definitions.equals(appliedDefinitions)) {
            users.replaceUsers(definitions);
            appliedDefinitions = definitions;
            LOGGER.info("Reloaded --users-file {}: userCount={}", file, definitions.size());
        }
    }

    /** Returns the lines with one space between their fields. */
    private static List<String> splitLines(String text) {
        return text.lines()
                .map(line -> WHITE_SPACE.matcher(line).replaceAll(" ").strip())
                .toList();
    }

    private List<Definition> parseDefinitions(String text) {
        Map<String, Definition> definitionsByName = new LinkedHashMap<>();
        List<String> lines = splitLines(text);
        for (int index = 0; index < lines.size(); index++) {
            if (!lines.get(index).isEmpty() && !lines.get(index).startsWith("#")) {
                Definition definition = parseLine(lines.get(index), index + 1);
                if (definitionsByName.put(definition.name(), definition) != null) {
                    throw createError("line " + (index + 1) + " repeats the name of an earlier line");
                }
            }
        }
        Secret password = security.clientPassword();
        if (password != null
                && definitionsByName.put(ClientUsers.DEFAULT_NAME, Definition.createDefault(password.getText()))
                        != null) {
            throw createError("both it and the client password define the user 'default'");
        }
        return List.copyOf(definitionsByName.values());
    }

    private Definition parseLine(String line, int lineNumber) {
        Matcher fields = LINE_PATTERN.matcher(line);
        if (INVISIBLE_CHARACTERS.matcher(line).find()) {
            throw createError("line " + lineNumber + " has an invisible character, or is not UTF-8");
        } else if (!fields.matches()) {
            throw createError("line " + lineNumber + " is not 'NAME read-only|read-write PASSWORD [PASSWORD]'");
        }
        List<String> passwords =
                fields.group(4) == null ? List.of(fields.group(3)) : List.of(fields.group(3), fields.group(4));
        if (containsSecret(passwords, security.clusterSecret()) || containsSecret(passwords, security.adminSecret())) {
            throw createError(
                    "a password in line " + lineNumber + " equals the cluster secret or the administrator secret");
        }
        return new Definition(fields.group(1), fields.group(2).equals("read-write"), passwords);
    }

    private static boolean containsSecret(List<String> passwords, @Nullable Secret secret) {
        return secret != null && passwords.contains(secret.getText());
    }

    private String readText() {
        try {
            if (Files.size(file) > MAX_FILE_BYTES || !Files.isRegularFile(file)) {
                throw createError("it is not a regular file of at most " + MAX_FILE_BYTES + " bytes");
            }
            return new String(Files.readAllBytes(file), UTF_8).replaceFirst("\\A\\x{FEFF}", "");
        } catch (IOException e) {
            throw createError("cannot read it: " + e);
        }
    }

    private IllegalArgumentException createError(String cause) {
        return new IllegalArgumentException("--users-file " + file + ": " + cause);
    }
}

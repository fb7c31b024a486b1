package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.router.Router;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code INFO}, {@code COMMAND} and {@code CONFIG GET}: a router describes itself as one standalone Redis server. */
final class ServerDescription {
    /** The Redis release whose replies the supported commands match. Clients choose features by it. */
    static final String REDIS_VERSION = "7.2.0";

    private static final Set<String> ALL_SECTIONS_NAMES = Set.of("all", "default", "everything");
    private static final Map<String, byte[]> COMMAND_DESCRIPTIONS = describeCommands();
    private static final Map<String, String> CONFIGURATION = new TreeMap<>(Map.of(
            "appendfsync", "always",
            "appendonly", "yes",
            "databases", "1",
            "maxmemory", "0",
            "maxmemory-policy", "noeviction",
            "save", ""));

    private ServerDescription() {}

    static byte[] executeInfo(byte[][] arguments, Router router) {
        Map<String, String> sections = new LinkedHashMap<>();
        sections.put("Server", "redis_version:" + REDIS_VERSION + "\r\nredis_mode:standalone\r\nserver_name:shardgate");
        sections.put("Persistence", "loading:" + (router.isReady() ? 0 : 1));
        sections.put("Replication", "role:master\r\nconnected_slaves:0");
        sections.put("Cluster", "cluster_enabled:0");
        sections.put(
                "Shardgate",
                "cluster_id:" + router.getClusterId() + "\r\nshard_count:" + router.getShardCount()
                        + describePools(router.getPools()));
        boolean isAll =
                arguments.length == 1 || streamLowerCaseArguments(arguments, 1).anyMatch(ALL_SECTIONS_NAMES::contains);
        List<String> selected = new ArrayList<>();
        sections.forEach((title, fields) -> {
            if (isAll || streamLowerCaseArguments(arguments, 1).anyMatch(title::equalsIgnoreCase)) {
                selected.add("# " + title + "\r\n" + fields + "\r\n");
            }
        });
        return new RespWriter().writeBulkString(String.join("\r\n", selected)).toByteArray();
    }

    /** Returns null if {@code creditCheck} refuses the size of a reply that grows with {@code arguments}. */
    static byte @Nullable [] executeCommand(byte[][] arguments, LongPredicate creditCheck) {
        boolean isInfo = arguments.length == 1 || Arguments.isKeyword(arguments[1], "INFO");
        if (isInfo && arguments.length <= 2) {
            return RespValues.joinArray(List.copyOf(COMMAND_DESCRIPTIONS.values()));
        }
        if (isInfo) {
            List<byte[]> descriptions = streamLowerCaseArguments(arguments, 2)
                    .map(name -> COMMAND_DESCRIPTIONS.getOrDefault(name, RespValues.NULL))
                    .toList();
            long replyBytes = descriptions.stream()
                    .mapToLong(description -> description.length)
                    .sum();
            if (replyBytes > Limits.MAX_REPLY_BYTES) {
                throw new CommandException(Limits.REPLY_TOO_LARGE_ERROR);
            }
            return creditCheck.test(replyBytes) ? RespValues.joinArray(descriptions) : null;
        }
        if (Arguments.isKeyword(arguments[1], "COUNT")) {
            return new RespWriter().writeInteger(COMMAND_DESCRIPTIONS.size()).toByteArray();
        }
        if (Arguments.isKeyword(arguments[1], "LIST")) {
            RespWriter reply = new RespWriter().writeArrayHeader(COMMAND_DESCRIPTIONS.size());
            COMMAND_DESCRIPTIONS.keySet().forEach(reply::writeBulkString);
            return reply.toByteArray();
        }
        if (Arguments.isKeyword(arguments[1], "DOCS")) {
            return new RespWriter().writeMapHeader(0).toByteArray();
        }
        throw createSubcommandError(arguments, "COMMAND", "INFO, COUNT, LIST and DOCS");
    }

    /** A parameter matches by its name, or by a prefix of it followed by {@code *}. */
    static byte[] executeConfig(byte[][] arguments) {
        if (!Arguments.isKeyword(arguments[1], "GET") || arguments.length < 3) {
            throw createSubcommandError(arguments, "CONFIG", "GET");
        }
        Map<String, String> selected = new TreeMap<>(CONFIGURATION);
        selected.keySet()
                .removeIf(name ->
                        streamLowerCaseArguments(arguments, 2).noneMatch(pattern -> matchesName(pattern, name)));
        RespWriter reply = new RespWriter().writeMapHeader(selected.size());
        selected.forEach((name, value) -> reply.writeBulkString(name).writeBulkString(value));
        return reply.toByteArray();
    }

    static CommandException createSubcommandError(byte[][] arguments, String commandName, String supportedNames) {
        return new CommandException("ERR unknown subcommand or wrong number of arguments for "
                + Arguments.quoteArgument(arguments[1]) + ". " + commandName + " supports " + supportedNames + ".");
    }

    private static String describePools(PoolTable pools) {
        return pools.hasPools()
                ? pools.listPools().stream()
                        .map(pool -> pool.name() + "=" + pool.shardCount())
                        .collect(Collectors.joining(",", "\r\npools:", ""))
                : "";
    }

    private static boolean matchesName(String pattern, String name) {
        return pattern.endsWith("*")
                ? name.startsWith(pattern.substring(0, pattern.length() - 1))
                : name.equals(pattern);
    }

    private static Stream<String> streamLowerCaseArguments(byte[][] arguments, int fromIndex) {
        return Arrays.stream(arguments, fromIndex, arguments.length)
                .map(argument -> new String(argument, ISO_8859_1).toLowerCase(Locale.ROOT));
    }

    private static Map<String, byte[]> describeCommands() {
        Map<String, byte[]> descriptions = new TreeMap<>();
        for (CommandType type : CommandType.values()) {
            if (type.isClientCommand()) {
                String flag = type.getCategory() == CommandType.Category.READ ? "readonly" : "write";
                String name = type.getLowerCaseName();
                descriptions.put(name, describeCommand(name, type.getArity(), flag, type.getLayout()));
            }
        }
        for (RouterCommand command : RouterCommand.values()) {
            String name = command.getLowerCaseName();
            descriptions.put(name, describeCommand(name, command.getArity(), "noscript", CommandType.Layout.NO_KEY));
        }
        return descriptions;
    }

    /** Returns name, arity, flags, first key, last key, key step, and four empty lists for the fields of Redis 7. */
    private static byte[] describeCommand(String name, int arity, String flag, CommandType.Layout layout) {
        int lastKeyIndex = switch (layout) {
            case NO_KEY, COUNTED_KEY_VALUE_PAIRS -> 0;
            case KEYS, KEY_VALUE_PAIRS -> -1;
            default -> layout.getFirstKeyIndex();
        };
        int firstKeyIndex = lastKeyIndex == 0 ? 0 : layout.getFirstKeyIndex();
        RespWriter description = new RespWriter().writeArrayHeader(10);
        description
                .writeBulkString(name)
                .writeInteger(arity)
                .writeArrayHeader(1)
                .writeSimpleString(flag);
        description
                .writeInteger(firstKeyIndex)
                .writeInteger(lastKeyIndex)
                .writeInteger(lastKeyIndex == 0 ? 0 : layout.getKeyStep());
        for (int i = 0; i < 4; i++) {
            description.writeArrayHeader(0);
        }
        return description.toByteArray();
    }
}

package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.router.Router;
import io.shardgate.router.diagnosis.ClientInfo;
import io.shardgate.router.diagnosis.HotTags;
import io.shardgate.router.diagnosis.SlowLog;
import io.shardgate.router.dispatch.RequestCredit;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** {@code SLOWLOG}, {@code HOTTAGS}, {@code CLIENT LIST} and {@code CLIENT KILL}. Each covers one router process. */
final class DiagnosisCommands {
    private static final int DEFAULT_SLOW_REQUEST_COUNT = 10;
    private static final int MAX_HOT_TAG_COUNT = 100;

    private enum ClientFilter {
        ID,
        ADDR,
        NAME,
        USER
    }

    private final Router router;
    private final ClientChannel channel;
    private final ClientState state;
    private final CommandPipeline pipeline;

    DiagnosisCommands(Router router, ClientChannel channel, ClientState state, CommandPipeline pipeline) {
        this.pipeline = pipeline;
        this.router = router;
        this.channel = channel;
        this.state = state;
    }

    byte[] executeSlowLog(byte[][] arguments) {
        SlowLog slowLog = router.getDiagnostics().slowLog();
        if (Arguments.isKeyword(arguments[1], "GET") && arguments.length <= 3) {
            long maxCount = arguments.length == 2 ? DEFAULT_SLOW_REQUEST_COUNT : Arguments.parseInteger(arguments[2]);
            if (maxCount < -1) {
                throw new CommandException("ERR count should be greater than or equal to -1");
            }
            return RespValues.joinArray(slowLog.listEntries().stream()
                    .limit(maxCount == -1 ? Long.MAX_VALUE : maxCount)
                    .map(DiagnosisCommands::encodeEntry)
                    .toList());
        } else if (Arguments.isKeyword(arguments[1], "LEN") && arguments.length == 2) {
            return new RespWriter().writeInteger(slowLog.listEntries().size()).toByteArray();
        } else if (Arguments.isKeyword(arguments[1], "RESET") && arguments.length == 2) {
            state.checkAccess(true);
            slowLog.clearEntries();
            return RespValues.OK;
        }
        throw ServerDescription.createSubcommandError(arguments, "SLOWLOG", "GET, LEN and RESET");
    }

    /** {@code HOTTAGS [shard]} replies with tag, shard, reads and writes per second, client address and client name. */
    byte[] executeHotTags(byte[][] arguments) {
        if (arguments.length > 2) {
            throw new CommandException(Arguments.formatArityError("hottags"));
        }
        long shardId = arguments.length == 1 ? 0 : Arguments.parseInteger(arguments[1]);
        HotTags.Report report = router.getDiagnostics().hotTags().createReport(getNanoTime());
        long durationMillis = NANOSECONDS.toMillis(report.durationNanos());
        return RespValues.joinArray(report.loads().stream()
                .filter(load -> arguments.length == 1 || load.shardId() == shardId)
                .limit(MAX_HOT_TAG_COUNT)
                .map(load -> new RespWriter()
                        .writeArrayHeader(6)
                        .writeBulkString(load.tag().getBytes(ISO_8859_1))
                        .writeInteger(load.shardId())
                        .writeInteger(load.readCount() * 1_000 / durationMillis)
                        .writeInteger(load.writeCount() * 1_000 / durationMillis)
                        .writeBulkString(load.client().getAddress())
                        .writeBulkString(load.client().getName())
                        .toByteArray())
                .toList());
    }

    void addClientList(byte[][] arguments) {
        Predicate<ClientInfo> filter = parseFilters(arguments);
        addScanCommand(arguments, command -> listClients(command, filter, 0));
    }

    /** The later commands of the connection wait for it. */
    private void addScanCommand(byte[][] arguments, Consumer<PendingCommand> action) {
        pipeline.addCommand(
                new PendingCommand(new int[0], false, state.isResp3()), Arguments.estimateHeapBytes(arguments), action);
    }

    /** A reply without credit is dropped, and built again once that credit, {@code reservedBytes}, has been granted. */
    private void listClients(PendingCommand command, Predicate<ClientInfo> filter, long reservedBytes) {
        router.getClientScans().submitScan(() -> encodeClients(filter), reply -> {
            RequestCredit credit = pipeline.getCredit().createCredit(command, Long.MAX_VALUE);
            credit.getAccount().addBytes(-reservedBytes);
            if (pipeline.isClosed() || reply.length <= reservedBytes) {
                pipeline.completeCommand(command, null, reply);
            } else if (credit.reserveBytes(reply.length, true)) {
                credit.getAccount().addBytes(-reply.length);
                pipeline.completeCommand(command, null, reply);
            } else {
                // The listing may grow until then.
                long neededBytes = reply.length + reply.length / 8L;
                credit.awaitAdmission(() -> {
                    boolean isReserved = credit.reserveBytes(neededBytes, false);
                    if (isReserved) {
                        listClients(command, filter, neededBytes);
                    }
                    return isReserved;
                });
            }
        });
    }

    private byte[] encodeClients(Predicate<ClientInfo> filter) {
        long nowNanos = getNanoTime();
        return new RespWriter()
                .writeBulkString(channel.listClients().stream()
                        .filter(filter)
                        .sorted(Comparator.comparingLong(ClientInfo::getId))
                        .map(client -> client.formatLine(nowNanos))
                        .collect(Collectors.joining()))
                .toByteArray();
    }

    /** Never closes the caller's connection. */
    void addClientKill(byte[][] arguments) {
        state.checkAccess(true);
        if (arguments.length == 2) {
            throw new CommandException(Arguments.formatArityError("client|kill"));
        }
        boolean isAddressForm = arguments.length == 3;
        Predicate<ClientInfo> filter =
                isAddressForm ? createFilter(ClientFilter.ADDR, arguments[2]) : parseFilters(arguments);
        Predicate<ClientInfo> otherClients = filter.and(Predicate.not(state.getInfo()::equals));
        addScanCommand(
                arguments,
                command -> router.getClientScans()
                        .submitScan(
                                () -> encodeKillReply(channel.killClients(otherClients), isAddressForm),
                                reply -> pipeline.completeCommand(command, null, reply)));
    }

    private static byte[] encodeKillReply(int killCount, boolean isAddressForm) {
        if (!isAddressForm) {
            return new RespWriter().writeInteger(killCount).toByteArray();
        }
        return killCount == 0 ? RespWriter.encodeError("ERR No such client") : RespValues.OK;
    }

    private long getNanoTime() {
        return router.getEnvironment().getNanoTime();
    }

    private static Predicate<ClientInfo> parseFilters(byte[][] arguments) {
        if (arguments.length > 2 + 2 * ClientFilter.values().length) {
            throw new CommandException(Arguments.SYNTAX_ERROR);
        }
        Predicate<ClientInfo> filters = _ -> true;
        for (int index = 2; index < arguments.length; index += 2) {
            ClientFilter filter = Arguments.findKeyword(arguments[index], ClientFilter.values());
            if (filter == null || index + 1 == arguments.length) {
                throw new CommandException("ERR syntax error at " + Arguments.quoteArgument(arguments[index])
                        + "; expected one of " + List.of(ClientFilter.values()) + " and its value");
            }
            filters = filters.and(createFilter(filter, arguments[index + 1]));
        }
        return filters;
    }

    private static Predicate<ClientInfo> createFilter(ClientFilter filter, byte[] value) {
        String text = new String(value, ISO_8859_1);
        return switch (filter) {
            case ID -> {
                long clientId = Arguments.parseInteger(value);
                yield client -> client.getId() == clientId;
            }
            case ADDR -> client -> client.getAddress().equals(text);
            case NAME -> client -> client.getName().equals(text);
            case USER -> client -> client.getUserName().equals(text);
        };
    }

    /** Clients parse the six fields of Redis, so the breakdown of the duration takes the position of an argument. */
    private static byte[] encodeEntry(SlowLog.Entry entry) {
        SlowLog.SlowRequest request = entry.request();
        RespWriter reply = new RespWriter()
                .writeArrayHeader(6)
                .writeInteger(entry.id())
                .writeInteger(MILLISECONDS.toSeconds(request.endMillis()))
                .writeInteger(NANOSECONDS.toMicros(request.routerNanos() + request.storageNanos()))
                .writeArrayHeader(request.key() == null ? 2 : 3)
                .writeBulkString(request.commandName());
        if (request.key() != null) {
            reply.writeBulkString(request.key());
        }
        return reply.writeBulkString("(status=" + request.status() + " shard=" + request.shardId() + " group="
                        + request.groupId() + " sends=" + request.sendCount() + " router_us="
                        + NANOSECONDS.toMicros(request.routerNanos()) + " storage_us="
                        + NANOSECONDS.toMicros(request.storageNanos()) + ")")
                .writeBulkString(request.client().getAddress())
                .writeBulkString(request.client().getName())
                .toByteArray();
    }
}

package io.shardgate.acceptance.commands;

import io.shardgate.acceptance.commands.RespConnection.RespValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** Removes from replies only what Redis leaves unspecified: the order of fields, the low digits of times, and how a scan divides into pages. */
final class NormalizingClient implements AutoCloseable {
    private final RespConnection connection;
    private final List<String> queuedNames = new ArrayList<>();

    NormalizingClient(int port, int protocolVersion) throws IOException {
        connection = new RespConnection(port);
        connection.sendCommand(List.of("HELLO", String.valueOf(protocolVersion)));
    }

    /** Only the last of {@code commands} may be a scan. */
    List<RespValue> sendPipeline(List<List<String>> commands) throws IOException {
        List<RespValue> replies = connection.sendPipeline(commands);
        for (int i = 0; i < replies.size(); i++) {
            replies.set(i, handleReply(commands.get(i), replies.get(i)));
        }
        return replies;
    }

    private RespValue handleReply(List<String> arguments, RespValue reply) throws IOException {
        String name = arguments.getFirst();
        if (name.equals("MULTI")) {
            queuedNames.clear();
        } else if (reply.text().equals("+QUEUED")) {
            queuedNames.add(name);
        } else if (name.endsWith("SCAN") && !reply.elements().isEmpty()) {
            return finishScan(arguments, reply);
        }
        return normalizeReply(name, reply);
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }

    private RespValue normalizeReply(String name, RespValue reply) {
        List<RespValue> elements = new ArrayList<>(reply.elements());
        if (name.equals("EXEC")) {
            for (int i = 0; i < elements.size(); i++) {
                elements.set(i, normalizeReply(queuedNames.get(i), elements.get(i)));
            }
        } else if (name.equals("HRANDFIELD")) {
            elements.sort(Comparator.comparing(RespValue::toString));
        } else if (name.matches("P?(TTL|EXPIRETIME)") && reply.text().matches(":[0-9]+")) {
            return new RespValue(roundTime(name, Long.parseLong(reply.text().substring(1))), elements);
        } else if (List.of("HGETALL", "HKEYS", "HVALS").contains(name)) {
            elements = groupElements(elements, name.equals("HGETALL") ? 2 : 1);
            elements.sort(Comparator.comparing(RespValue::toString));
        }
        return new RespValue(reply.text(), elements);
    }

    /** Keeps the absolute deadlines, and rounds the others to the 1,000 s of which every generated time is a multiple. */
    private static String roundTime(String name, long time) {
        double millis = name.startsWith("P") ? (double) time : time * 1e3;
        double nowMillis = System.currentTimeMillis();
        double deadlineMillis = name.endsWith("TTL") ? millis + nowMillis : millis;
        for (double absoluteMillis : new double[] {4e12, 9e12, 4e15, 9e15, (double) Long.MAX_VALUE}) {
            if (Math.abs(deadlineMillis - absoluteMillis) < 1e6) {
                return "at " + (name.endsWith("TTL") ? (long) absoluteMillis : time);
            }
        }
        return "in " + Math.round((deadlineMillis - nowMillis) / 1e6);
    }

    private RespValue finishScan(List<String> arguments, RespValue firstPage) throws IOException {
        boolean isFieldScan = arguments.getFirst().equals("HSCAN");
        int groupSize = isFieldScan && !arguments.contains("NOVALUES") ? 2 : 1;
        TreeSet<RespValue> entries = new TreeSet<>(Comparator.comparing(RespValue::toString));
        List<String> nextArguments = new ArrayList<>(arguments);
        for (RespValue page = firstPage; ; page = connection.sendCommand(nextArguments)) {
            entries.addAll(groupElements(page.elements().get(1).elements(), groupSize));
            RespValue cursor = page.elements().getFirst();
            if (cursor.text().equals("$0")) {
                return new RespValue(page.text(), List.copyOf(entries));
            }
            nextArguments.set(isFieldScan ? 2 : 1, cursor.getContent());
        }
    }

    private static List<RespValue> groupElements(List<RespValue> elements, int groupSize) {
        List<RespValue> groups = new ArrayList<>();
        for (int i = 0; i < elements.size(); i += groupSize) {
            groups.add(new RespValue("", elements.subList(i, i + groupSize)));
        }
        return groups;
    }
}

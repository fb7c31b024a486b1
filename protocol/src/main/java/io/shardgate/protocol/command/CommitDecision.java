package io.shardgate.protocol.command;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import java.util.ArrayList;
import java.util.List;

/** The record of a committed attempt. Its home stores it until every participant has resolved its intent. */
public record CommitDecision(byte[] homeKey, List<Participant> participants) {
    /** A key of one participant, and the sequence of the write that stored its intent. */
    public record Participant(byte[] key, long prepareSequence) {}

    public static CommitDecision decodeValue(byte[] value) {
        List<byte[]> elements = RespValues.splitArray(value);
        List<Participant> participants = new ArrayList<>();
        for (int index = 1; index < elements.size(); index += 2) {
            participants.add(new Participant(
                    RespValues.readBulkString(elements.get(index), 0),
                    RespValues.readInteger(elements.get(index + 1), 0)));
        }
        return new CommitDecision(RespValues.readBulkString(elements.get(0), 0), participants);
    }

    /** Returns a RESP array, which is also the stored row. */
    public byte[] encodeValue() {
        RespWriter output =
                new RespWriter().writeArrayHeader(1 + 2L * participants.size()).writeBulkString(homeKey);
        for (Participant participant : participants) {
            output.writeBulkString(participant.key()).writeInteger(participant.prepareSequence());
        }
        return output.takeBytes();
    }

    public List<byte[]> listParticipantKeys() {
        return participants.stream().map(Participant::key).toList();
    }
}

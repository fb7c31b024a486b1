package io.shardgate.protocol.command;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The record of a committed attempt. Its home stores it until every participant has resolved its intent. Release 0.3.0 can decode it only
 * if the last two components are 0.
 *
 * @param readerMask bit 0 is set if the home is known to have no write step, and bit {@code 1 + index} likewise for a participant
 * @param homeSequence a sequence at which the home had this decision, or 0
 */
public record CommitDecision(byte[] homeKey, List<Participant> participants, int readerMask, long homeSequence) {
    public CommitDecision(byte[] homeKey, List<Participant> participants) {
        this(homeKey, participants, 0, 0);
    }

    /** A key of one participant, and the sequence of the write that stored its intent. */
    public record Participant(byte[] key, long prepareSequence) {}

    public static CommitDecision decodeValue(byte[] value) {
        List<byte[]> elements = RespValues.splitArray(value);
        List<Participant> participants = new ArrayList<>();
        int readerMask = 0;
        long homeSequence = 0;
        if (elements.size() > 1 && elements.get(elements.size() - 2)[0] == ':') {
            homeSequence = RespValues.readInteger(elements.remove(elements.size() - 1), 0);
            readerMask = (int) RespValues.readInteger(elements.remove(elements.size() - 1), 0);
        }
        for (int index = 1; index < elements.size(); index += 2) {
            participants.add(new Participant(
                    RespValues.readBulkString(elements.get(index), 0),
                    RespValues.readInteger(elements.get(index + 1), 0)));
        }
        return new CommitDecision(
                RespValues.readBulkString(elements.get(0), 0), participants, readerMask, homeSequence);
    }

    /** Returns a RESP array, which is also the stored row. */
    public byte[] encodeValue() {
        boolean isExtended = readerMask != 0 || homeSequence != 0;
        RespWriter output = new RespWriter()
                .writeArrayHeader((isExtended ? 3 : 1) + 2L * participants.size())
                .writeBulkString(homeKey);
        for (Participant participant : participants) {
            output.writeBulkString(participant.key()).writeInteger(participant.prepareSequence());
        }
        return (isExtended ? output.writeInteger(readerMask).writeInteger(homeSequence) : output).takeBytes();
    }

    public CommitDecision withReaderMask(int newReaderMask) {
        return new CommitDecision(homeKey, participants, newReaderMask, homeSequence);
    }

    public CommitDecision withHomeSequence(long newHomeSequence) {
        return new CommitDecision(homeKey, participants, readerMask, newHomeSequence);
    }

    /** {@code partIndex} is 0 for the home, and {@code 1 + index} for a participant. */
    public boolean mayWrite(int partIndex) {
        return (readerMask & 1 << partIndex) == 0;
    }

    public byte[] getKey(int partIndex) {
        return partIndex == 0 ? homeKey : participants.get(partIndex - 1).key();
    }

    public List<byte[]> listParticipantKeys() {
        return participants.stream().map(Participant::key).toList();
    }
}

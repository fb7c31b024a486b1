package io.shardgate.core.message;

/** A message between processes: a record that {@link io.shardgate.core.codec.RecordCodec} can encode. */
public sealed interface Message
        permits AdminMessage,
                BackupMessage,
                ControlMessage,
                DataMessage,
                FaultMessage,
                MapMessage,
                MoveMessage,
                ReceiptMessage,
                RecoveryMessage,
                RelayMessage,
                RepairMessage,
                ReplicationMessage,
                SurveyMessage,
                TimingMessage,
                TransferMessage {}

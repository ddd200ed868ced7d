# FEC on the RTP port aired in place of the media

**Found by** a model-run test whose first datagram was a parity packet. The input kept the first SSRC, whatever its payload type.

**Fix.** `RtpPayloadFilter` precedes the choice of a sender. Accepting only type 33 was rejected, because MPEG-TS also comes with dynamic types, and other formats are allowed.
Recognizing only the header of ST 2022-1 would have missed other FEC schemes. Preferring MPEG-TS within `SourceSelector` would have aired the parity behind an encoder's last packet after 500 ms.

**Test.** `RtpPayloadFilterTest.*`, `RtpInput.PassesTheMediaIfParityWithItsSsrcArrivesFirst`.

**Cost.** A stream that is not MPEG-TS waits 500 ms at its start.
